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

// When a step escapes. An escape costs a scan, for which a busy core has no time, so it must be
// sure.
struct Rule {
  Duration allowance;
  int64_t least_looks;
  Duration least_between_looks;
};
// Where marks are much of the code, the estimate grows fast and is soon sure.
constexpr int64_t kDensePercent = 45;
constexpr int64_t kLooksInDenseCode = 3;
constexpr Duration kBetweenLooksInDenseCode = 100us;
// In ordinary code it grows slowly, and one look says little.
constexpr Rule kOrdinaryRule{1900us, 10, 500us};
// For a step that is to escape, but was in the middle of a mark.
constexpr Duration kRetry = 20us;

timer_t timer;

void set_timer(Duration from_now) {
  const itimerspec times{.it_value = {.tv_nsec = from_now / 1ns}};
  timer_settime(timer, 0, &times, nullptr);
}

Duration time_to_spend(Duration allowance) { return allowance * 100 / kMostPercent; }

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
  MarkedCode::resume();
}

MarkAllowance::~MarkAllowance() {
  MarkedCode::on_removal(nullptr);
  timer_delete(timer);
}

void MarkAllowance::begin_step(Duration spent) {
  dense_allowance_ = kMost - spent;
  looks_ = sum_of_percents_ = 0;
  added_ = Duration();
  began_ = capture::thread_cpu_time();
  stepping_ = MarkedCode::resume();
  if (!stepping_) return;
  set_timer(time_to_spend(kMost));
  give_way_to_any_debugger(nullptr);
}

Duration MarkAllowance::end_step() {
  if (stepping_.exchange(false)) stop_timer();
  return added_;
}

bool MarkAllowance::give_way_to_any_debugger(ucontext_t* interrupted) {
  if (!debugger_.has_attached() || !stepping_.exchange(false)) return false;
  stop_timer();
  MarkedCode::give_way_to_debugger(interrupted);
  return true;
}

// The timer runs out while a debugger has a step stopped, so this comes before the game goes on.
void MarkAllowance::look(ucontext_t& interrupted) {
  if (!stepping_ || give_way_to_any_debugger(&interrupted)) return;
  sum_of_percents_ += MarkedCode::added_percent(interrupted.uc_mcontext.gregs[REG_RIP]);
  const int64_t looks = ++looks_;
  const int64_t percent = sum_of_percents_ / looks;
  const Duration added =
      (capture::thread_cpu_time() - began_.load()) * percent / 100 + looks * kCostOfLook;
  added_ = added;
  const Rule rule = percent < kDensePercent
                        ? kOrdinaryRule
                        : Rule{dense_allowance_, kLooksInDenseCode, kBetweenLooksInDenseCode};
  // Looks are dear, so the next one comes no sooner than the allowance could be spent.
  if (looks < rule.least_looks || added <= rule.allowance)
    return set_timer(std::max(time_to_spend(rule.allowance - added), rule.least_between_looks));

  if (!MarkedCode::suspend(interrupted)) return set_timer(kRetry);
  stepping_ = false;
  ++escapes_;
}

}  // namespace tickrec::room
