#include "game/loader/job_alarm.hpp"

#include <unistd.h>

#include <atomic>
#include <ctime>
#include <optional>

#include "game/loader/debugger.hpp"
#include "game/loader/job_scheduler.hpp"
#include "game/loader/marked_code.hpp"

namespace tickrec::game {
namespace {

using namespace std::chrono_literals;

// Shorter than any debugger's stop.
constexpr std::chrono::nanoseconds kPeriod = 25ms;

std::atomic<bool> is_enabled = false;

// It is never set again while it is armed. The kernel could then drop its pending signal, and with
// that one which the tick thread has sent.
class Alarm {
 public:
  Alarm() {
    sigevent event{.sigev_value = {kJobAlarmValue},
                   .sigev_signo = kJobSignal,
                   .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();
    if (timer_t timer{}; timer_create(CLOCK_MONOTONIC, &event, &timer) == 0) timer_ = timer;
  }
  Alarm(const Alarm&) = delete;
  ~Alarm();

  // `interrupted` is null outside the handler.
  void guard(ucontext_t* interrupted) {
    if (!MarkedCode::has_detours()) return;
    if (!is_armed.exchange(true)) set(kPeriod);
    if (debugger_.has_attached()) MarkedCode::give_way_to_debugger(interrupted);
  }
  void set(std::chrono::nanoseconds from_now) const {
    const itimerspec times{.it_value = {.tv_nsec = from_now.count()}};
    if (timer_) timer_settime(*timer_, 0, &times, nullptr);
  }

  std::atomic<bool> is_armed = false;
  std::atomic<bool> is_in_job = false;

 private:
  std::optional<timer_t> timer_;
  DebuggerWatch debugger_;
};

thread_local std::atomic<Alarm*> own_alarm = nullptr;

Alarm::~Alarm() {
  own_alarm = nullptr;
  if (timer_) timer_delete(*timer_);
}

}  // namespace

void enable_job_alarms() { is_enabled = true; }

void on_job_alarm(ucontext_t& interrupted) {
  Alarm* const alarm = own_alarm;
  if (alarm != nullptr && alarm->is_armed.exchange(false) && alarm->is_in_job)
    alarm->guard(&interrupted);
}

void begin_job() {
  if (!is_enabled) return;
  thread_local Alarm alarm;
  own_alarm = &alarm;
  MarkedCode::follow_suspension();
  alarm.is_in_job = true;
  alarm.guard(nullptr);
}

void end_job() {
  if (Alarm* const alarm = own_alarm) alarm->is_in_job = false;
}

void silence_job_alarm() {
  Alarm* const alarm = is_job_thread() ? own_alarm.load() : nullptr;
  if (alarm == nullptr || !alarm->is_armed.exchange(false)) return;
  alarm->set(0s);
  MarkedCode::follow_suspension();
}

}  // namespace tickrec::game
