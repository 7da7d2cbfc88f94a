#include "sdk/room/mark_allowance.hpp"

#include <unistd.h>

#include "base/error.hpp"
#include "game/loader/marked_code.hpp"

namespace tickrec::room {
namespace {

using namespace std::chrono_literals;
using capture::Duration;
using game::MarkedCode;

// Marks are at most about two thirds of any code, so no shorter step can pass an allowance.
constexpr Duration kFirstLook = 1500us;
// A look costs about a hundredth of this.
constexpr Duration kBetweenLooks = 500us;
// For a step that is to escape, but was in the middle of a mark.
constexpr Duration kRetry = 20us;

timer_t timer;

void set_timer(Duration first, Duration later) {
  const itimerspec times{.it_interval = {.tv_nsec = later / 1ns},
                         .it_value = {.tv_nsec = first / 1ns}};
  timer_settime(timer, 0, &times, nullptr);
}

void stop_timer() { set_timer(0s, 0s); }

}  // namespace

MarkAllowance::MarkAllowance()
    : listener_(capture::AlarmSource::kTimer, std::bind_front(&MarkAllowance::look, this)) {
  sigevent event{.sigev_signo = capture::kAlarmSignal, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  // A clock of processor time would be looked at only with each tick of the kernel's.
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) fail_errno("make a timer");
  // That comes before any call that might sleep, which the signal would cut short.
  MarkedCode::on_removal(stop_timer);
}

MarkAllowance::~MarkAllowance() {
  MarkedCode::on_removal(nullptr);
  timer_delete(timer);
}

void MarkAllowance::begin_step(Duration allowance) {
  allowance_ = allowance;
  looks_ = sum_of_percents_ = 0;
  stepping_ = MarkedCode::resume();
  if (stepping_) set_timer(kFirstLook, kBetweenLooks);
}

Duration MarkAllowance::end_step() {
  if (stepping_.exchange(false)) stop_timer();
  return added();
}

// While the thread is preempted its signals merge into one, so that time is not counted.
Duration MarkAllowance::added() const {
  if (looks_ == 0) return 0s;
  return (kFirstLook + (looks_ - 1) * kBetweenLooks) * sum_of_percents_.load() / (100 * looks_);
}

void MarkAllowance::look(ucontext_t& interrupted) {
  if (!stepping_) return;
  if (added() <= allowance_.load()) {
    sum_of_percents_ += MarkedCode::added_percent(interrupted.uc_mcontext.gregs[REG_RIP]);
    ++looks_;
    if (added() <= allowance_.load()) return;
  }
  if (!MarkedCode::suspend(interrupted)) return set_timer(kRetry, 0s);
  stepping_ = false;
  stop_timer();
  ++escapes_;
}

}  // namespace tickrec::room
