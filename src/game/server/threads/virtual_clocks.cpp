// A server's clocks and sleeps, on the scheduler's time.
#include <sys/time.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>

#include "game/server/threads/thread.hpp"

RUNTIMES(clock_gettime);
RUNTIMES(nanosleep);
REAL(clock_nanosleep);
REAL(sched_yield);

namespace tickrec::ingame {
namespace {

constexpr int64_t kMicrosecondNs = 1000;

bool is_time_of_day(clockid_t clock) {
  return clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_TAI;
}

int64_t offset_of(clockid_t clock) { return is_time_of_day(clock) ? unix_offset_ns() : 0; }

int64_t plus(const timespec* time, int64_t ns) {
  if (time == nullptr) return kNever;
  const __int128_t sum = __int128_t{time->tv_sec} * kSecondNs + time->tv_nsec + ns;
  return static_cast<int64_t>(std::clamp<__int128_t>(sum, 0, kNever));
}

}  // namespace

int64_t deadline_of(clockid_t clock, const timespec* time) { return plus(time, -offset_of(clock)); }
int64_t deadline_after(const timespec* time) { return plus(time, now_ns()); }

extern "C" {

int __wrap_clock_gettime(clockid_t clock, timespec* out) {
  const bool counts_work = clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID;
  if (!must_be_reproducible() || counts_work) return __runtime_clock_gettime(clock, out);
  const int64_t ns = look_at_clock() + offset_of(clock);
  *out = {ns / kSecondNs, ns % kSecondNs};
  return 0;
}

int __wrap_clock_getres(clockid_t, timespec* out) {
  if (out != nullptr) *out = {0, 1};
  return 0;
}

int __wrap_timespec_get(timespec* out, int base) {
  return __wrap_clock_gettime(CLOCK_REALTIME, out) == 0 ? base : 0;
}

int __wrap_gettimeofday(timeval* out, struct timezone* zone) {
  timespec now{};
  __wrap_clock_gettime(CLOCK_REALTIME, &now);
  if (out != nullptr) *out = {now.tv_sec, now.tv_nsec / kMicrosecondNs};
  if (zone != nullptr) *zone = {};
  return 0;
}

time_t __wrap_time(time_t* out) {
  timespec now{};
  __wrap_clock_gettime(CLOCK_REALTIME, &now);
  if (out != nullptr) *out = now.tv_sec;
  return now.tv_sec;
}

int __wrap_clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left) {
  if (!must_be_reproducible()) return __real_clock_nanosleep(clock, flags, time, left);
  if (time == nullptr) return EFAULT;
  if (!is_valid(time) || time->tv_sec < 0 || clock == CLOCK_THREAD_CPUTIME_ID) return EINVAL;
  // Even a sleep of no length lets the others run.
  const int64_t end_ns = (flags & TIMER_ABSTIME) != 0
                             ? deadline_of(clock, time)
                             : std::max(deadline_after(time), now_ns() + 1);
  while (park(nullptr, end_ns, "a sleep")) {
  }
  return 0;
}

int __wrap_nanosleep(const timespec* time, timespec* left) {
  if (!is_in_thread()) return __runtime_nanosleep(time, left);
  return with_errno(__wrap_clock_nanosleep(CLOCK_MONOTONIC, 0, time, left));
}

int __wrap_usleep(unsigned us) {
  const timespec time{us * kMicrosecondNs / kSecondNs, us * kMicrosecondNs % kSecondNs};
  return __wrap_nanosleep(&time, nullptr);
}

unsigned __wrap_sleep(unsigned seconds) {
  timespec left{seconds, 0};
  return __wrap_nanosleep(&left, &left) == 0 ? 0 : left.tv_sec;
}

int __wrap_sched_yield() {
  if (!is_in_thread()) return __real_sched_yield();
  yield();
  return 0;
}

}  // extern "C"
}  // namespace tickrec::ingame
