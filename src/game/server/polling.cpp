// select() and poll(). Ordinary files and the standard output are always ready.
#include "game/server/polling.hpp"

#include <sys/select.h>
#include <unistd.h>

#include "game/runtime/open_files.hpp"
#include "game/server/named_pipes.hpp"
#include "game/server/signals.hpp"

namespace tickrec::ingame {
namespace {

uint32_t events_of(int descriptor, Readiness& found) {
  if (const SharedDescription description = description_of(descriptor)) {
    found.due_ns = std::min(found.due_ns, description->due_ns());
    return all_events_of(*description);
  }
  if (OpenFile* const pipe = named_pipe_of(descriptor)) return events_of_named_pipe(*pipe, found);
  if (descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO) return POLLOUT | POLLWRNORM;
  return file_of(descriptor) != nullptr ? POLLIN | POLLRDNORM | POLLOUT | POLLWRNORM : POLLNVAL;
}

int poll_for(std::span<pollfd> watched, int64_t timeout_ns) {
  return to_int(await_readiness(timeout_ns, "poll", [&] {
    Readiness found;
    for (pollfd& entry : watched) {
      const uint32_t wanted = static_cast<uint16_t>(entry.events) | POLLERR | POLLHUP | POLLNVAL;
      entry.revents = static_cast<int16_t>(entry.fd < 0 ? 0 : events_of(entry.fd, found) & wanted);
      if (entry.revents != 0) ++found.count;
    }
    return found;
  }));
}

// To read, to write, and for what is urgent.
using Sets = std::array<fd_set*, 3>;

int select_for(int count, const Sets& wanted, int64_t timeout_ns) {
  if (count < 0 || timeout_ns < 0) return to_int(-EINVAL);
  count = std::min(count, kMostDescriptors);
  constexpr std::array<uint32_t, 3> kEvents{POLLIN | POLLHUP | POLLERR, POLLOUT | POLLERR, POLLPRI};
  std::array<fd_set, 3> ready{};
  const int result = await_readiness(timeout_ns, "select", [&] {
    Readiness found;
    for (size_t set = 0; set < wanted.size(); ++set) {
      for (int descriptor = 0; wanted[set] != nullptr && descriptor < count; ++descriptor) {
        if (!FD_ISSET(descriptor, wanted[set])) continue;
        const uint32_t events = events_of(descriptor, found);
        if (events == POLLNVAL) return Readiness{-EBADF};
        if ((events & kEvents[set]) == 0) continue;
        FD_SET(descriptor, &ready[set]);
        ++found.count;
      }
    }
    return found;
  });
  for (size_t set = 0; set < wanted.size() && result >= 0; ++set) {
    if (wanted[set] != nullptr) std::memcpy(wanted[set], &ready[set], round_up(count, NFDBITS) / 8);
  }
  return to_int(result);
}

int64_t timeout_ns_of(const auto* time) { return time != nullptr ? duration_ns(*time) : kNever; }

}  // namespace

extern "C" {

int __wrap_poll(pollfd* watched, nfds_t count, int timeout_ms) {
  return poll_for({watched, count}, timeout_ns_of(timeout_ms));
}

int __wrap_ppoll(pollfd* watched, nfds_t count, const timespec* timeout, const sigset_t* mask) {
  const MaskForWait masked(mask);
  return masked.result_of(poll_for({watched, count}, timeout_ns_of(timeout)));
}

int __wrap_pselect(int count, fd_set* in, fd_set* out, fd_set* urgent, const timespec* timeout,
                   const sigset_t* mask) {
  const MaskForWait masked(mask);
  return masked.result_of(select_for(count, {in, out, urgent}, timeout_ns_of(timeout)));
}

int __wrap_select(int count, fd_set* in, fd_set* out, fd_set* urgent, timeval* timeout) {
  const int64_t start_ns = now_ns(), timeout_ns = timeout_ns_of(timeout);
  const int result = select_for(count, {in, out, urgent}, timeout_ns);
  if (timeout != nullptr && timeout_ns >= 0) {
    const int64_t left_us = std::max<int64_t>(timeout_ns - (now_ns() - start_ns), 0) / 1000;
    *timeout = {left_us / 1'000'000, left_us % 1'000'000};
  }
  return result;
}

// What fortified builds use.
int64_t __wrap___fdelt_chk(int64_t descriptor) {
  if (descriptor < 0 || descriptor >= FD_SETSIZE)
    fail_call("it gave select() descriptor %ld. Use poll() for a file", descriptor);
  return descriptor / NFDBITS;
}
ALIAS(__poll_chk, poll);
ALIAS(__ppoll_chk, ppoll);

}  // extern "C"
}  // namespace tickrec::ingame
