// alarm() and setitimer(), by a thread that sleeps until each is due.
#include <sys/time.h>

#include <csignal>

#include "game/runtime/open_files.hpp"
#include "game/server/descriptor.hpp"
#include "game/server/events.hpp"
#include "game/server/signals.hpp"

namespace tickrec::ingame {
namespace {

int64_t alarm_due_ns = kNever;
int64_t alarm_interval_ns = 0;
bool has_alarm_thread = false;

void* ring_alarms(void* /*unused*/) {
  for (;;) {
    if (now_ns() >= alarm_due_ns) {
      // It keeps its beat, however late this is.
      alarm_due_ns = alarm_interval_ns > 0 ? now_ns() + alarm_interval_ns -
                                                 (now_ns() - alarm_due_ns) % alarm_interval_ns
                                           : kNever;
      take_signal(SIGALRM);
    }
    park(&alarm_due_ns, alarm_due_ns, "alarm", Waker::kThread);
  }
}

timeval to_timeval(int64_t ns) { return {ns / 1'000'000'000, ns / 1000 % 1'000'000}; }

}  // namespace

extern "C" {

int __wrap_setitimer(int which, const itimerval* wanted, itimerval* old) {
  if (which != ITIMER_REAL) return to_int(refuse("setitimer for a profiler", EINVAL));
  has_alarm_thread = has_alarm_thread || start_stand_in(ring_alarms);
  if (!has_alarm_thread) return to_int(-ENOMEM);
  const itimerval before{to_timeval(alarm_interval_ns),
                         to_timeval(alarm_due_ns == kNever ? 0 : alarm_due_ns - now_ns())};
  const int64_t wait_ns = duration_ns(wanted->it_value);
  alarm_due_ns = wait_ns > 0 ? now_ns() + wait_ns : kNever;
  alarm_interval_ns = duration_ns(wanted->it_interval);
  wake_all(&alarm_due_ns);
  if (old != nullptr) *old = before;
  return 0;
}

unsigned __wrap_alarm(unsigned seconds) {
  itimerval timer{{}, {seconds, 0}};
  if (__wrap_setitimer(ITIMER_REAL, &timer, &timer) != 0) return 0;
  return timer.it_value.tv_sec + (timer.it_value.tv_usec > 0 ? 1 : 0);
}

}  // extern "C"
}  // namespace tickrec::ingame
