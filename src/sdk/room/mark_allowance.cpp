#include "sdk/room/mark_allowance.hpp"

#include <unistd.h>

#include <algorithm>

#include "base/error.hpp"
#include "game/loader/marked_code.hpp"

namespace tickrec::room {
namespace {

using namespace std::chrono_literals;
using capture::Duration;
using game::MarkedCode;

// Marks take at most about this much of any code's time.
constexpr int kMostPercent = 70;
// In a virtual machine, where it was measured. Elsewhere it is less.
constexpr Duration kCostOfLook = 35us;
constexpr Duration kLeastBetweenLooks = 100us;
// One look may fall in a short loop that is unlike the rest of the step.
constexpr int kLooksToEscape = 3;
// For a step that is to escape, but was in the middle of a mark.
constexpr Duration kRetry = 20us;

timer_t timer;

void set_timer(Duration from_now) {
  const itimerspec times{.it_value = {.tv_nsec = from_now / 1ns}};
  timer_settime(timer, 0, &times, nullptr);
}

void stop_timer() { set_timer(0s); }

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

void MarkAllowance::begin_step(Duration spent) {
  allowance_ = kMost - spent;
  looks_ = sum_of_percents_ = 0;
  added_ = elapsed_ = Duration();
  stepping_ = MarkedCode::resume();
  if (stepping_) plan_look();
}

Duration MarkAllowance::end_step() {
  if (stepping_.exchange(false)) stop_timer();
  return added_;
}

// Looks are dear, so the next one comes no sooner than the allowance could be spent. A thread that
// is preempted looks late, and that wait is not counted.
void MarkAllowance::plan_look() {
  const Duration left = allowance_.load() - added_.load();
  const Duration wait = std::max(left * 100 / kMostPercent, kLeastBetweenLooks);
  elapsed_ = elapsed_.load() + wait;
  set_timer(wait);
}

bool MarkAllowance::is_spent() const {
  return looks_ >= kLooksToEscape && added_.load() > allowance_.load();
}

void MarkAllowance::look(ucontext_t& interrupted) {
  if (!stepping_) return;
  if (!is_spent()) {
    sum_of_percents_ += MarkedCode::added_percent(interrupted.uc_mcontext.gregs[REG_RIP]);
    const int64_t looks = ++looks_;
    added_ = elapsed_.load() / 100 * sum_of_percents_.load() / looks + looks * kCostOfLook;
    if (!is_spent()) return plan_look();
  }
  if (!MarkedCode::suspend(interrupted)) return set_timer(kRetry);
  stepping_ = false;
  ++escapes_;
}

}  // namespace tickrec::room
