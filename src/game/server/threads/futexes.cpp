// syscall(), through which libstdc++ waits for futures, latches, semaphores and atomics.
#include <linux/futex.h>
#include <sched.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <string>

#include "game/server/host_orders.hpp"
#include "game/server/threads/thread.hpp"

REAL(syscall);

namespace tickrec::ingame {
namespace {

int64_t wait_while(const uint32_t* word, uint32_t value, const timespec* time,
                   int64_t deadline_ns) {
  if (!is_valid(time) || (time != nullptr && time->tv_sec < 0)) return with_errno(EINVAL);
  if (*word != value) return with_errno(EAGAIN);
  const bool was_woken = wait({.key = word, .deadline_ns = deadline_ns, .call = "a futex"});
  return with_errno(was_woken ? 0 : ETIMEDOUT);
}

int64_t futex(const uint32_t* word, int operation, uint32_t value, const timespec* time,
              uint32_t last) {
  const int command = operation & FUTEX_CMD_MASK;
  const bool has_bits = command == FUTEX_WAIT_BITSET || command == FUTEX_WAKE_BITSET;
  if (has_bits && last != FUTEX_BITSET_MATCH_ANY)
    fail_call("it gave a futex a set of bits, which a server cannot do");
  switch (command) {
    case FUTEX_WAIT:
      return wait_while(word, value, time, deadline_after(time));
    case FUTEX_WAIT_BITSET: {
      const bool is_real = (operation & FUTEX_CLOCK_REALTIME) != 0;
      return wait_while(word, value, time,
                        deadline_of(is_real ? CLOCK_REALTIME : CLOCK_MONOTONIC, time));
    }
    case FUTEX_WAKE:
    case FUTEX_WAKE_BITSET:
      return wake(word, std::max(1, static_cast<int>(value)));
    default:
      fail_call("it used futex operation %d, and a server can only wait and wake", command);
  }
}

}  // namespace

// Its callers pass the arguments of a variadic function just as they would these.
extern "C" int64_t __wrap_syscall(int64_t number, uint64_t first, uint64_t second, uint64_t third,
                                  uint64_t fourth, uint64_t fifth, uint64_t sixth) {
  if (number == SYS_futex && is_emulated(reinterpret_cast<void*>(first))) {
    return futex(reinterpret_cast<uint32_t*>(first), static_cast<int>(second), third,
                 reinterpret_cast<timespec*>(fourth), sixth);
  }
  // libstdc++ has a few futexes of its own, outside the world.
  if (!must_be_reproducible() || number == SYS_futex)
    return __real_syscall(number, first, second, third, fourth, fifth, sixth);
  switch (number) {
    case SYS_gettid:
      return gettid();
    case SYS_getpid:
      return getpid();
    case SYS_sched_yield:
      return sched_yield();
    case SYS_getrandom:
      return getrandom(reinterpret_cast<void*>(first), second, third);
    case SYS_clock_gettime:
      return clock_gettime(static_cast<clockid_t>(first), reinterpret_cast<timespec*>(second));
    default:
      return with_errno(-refuse("syscall " + std::to_string(number), ENOSYS));
  }
}

}  // namespace tickrec::ingame
