#include "rerun/process/watchdog.hpp"

#include <unistd.h>

#include <atomic>
#include <csetjmp>
#include <csignal>
#include <ctime>

#include "base/error.hpp"

namespace tickrec::rerun {
namespace {

constexpr long kTryAgainNs = 1'000'000;

thread_local std::atomic<bool> abandonable = false;
thread_local sigjmp_buf way_out;

void on_alarm(int /*signal*/) {
  if (abandonable.exchange(false)) siglongjmp(way_out, 1);
}

// Signals this thread once it has used `cpu_time`, and again and again after that.
class Alarm {
 public:
  explicit Alarm(std::chrono::milliseconds cpu_time) {
    struct sigaction action{};
    action.sa_handler = on_alarm;
    action.sa_flags = SA_RESTART;
    sigset_t alarm;
    sigemptyset(&alarm);
    sigaddset(&alarm, SIGRTMIN);
    sigaction(SIGRTMIN, &action, nullptr);
    pthread_sigmask(SIG_UNBLOCK, &alarm, nullptr);

    sigevent event{.sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();
    if (timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer_) != 0) fail_errno("make a timer");
    const itimerspec times{.it_interval = {.tv_nsec = kTryAgainNs},
                           .it_value = {.tv_sec = cpu_time.count() / 1000,
                                        .tv_nsec = cpu_time.count() % 1000 * 1'000'000}};
    timer_settime(timer_, 0, &times, nullptr);
  }
  Alarm(const Alarm&) = delete;
  ~Alarm() { timer_delete(timer_); }

 private:
  timer_t timer_{};
};

}  // namespace

bool finishes_within(std::chrono::milliseconds cpu_time, const std::function<void()>& work) {
  const Alarm alarm(cpu_time);
  if (sigsetjmp(way_out, 1) != 0) return false;
  work();
  return true;
}

Abandonable::Abandonable(bool is_abandonable) : before_(abandonable.exchange(is_abandonable)) {}
Abandonable::~Abandonable() { abandonable = before_; }

}  // namespace tickrec::rerun
