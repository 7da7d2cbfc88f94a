#include "sdk/room/mark_allowance.hpp"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "game/loader/job_alarm.hpp"
#include "game/loader/job_scheduler.hpp"
#include "game/loader/marked_code.hpp"
#include "sdk/capture/fault_alarm.hpp"
#include "sdk/capture/mapping.hpp"

namespace tickrec::room {
namespace {

using namespace std::chrono_literals;
using capture::Duration;
using game::MarkedCode;

// Marks take at most about this much of any code's time.
constexpr int kMostPercent = 70;
// In a virtual machine, where it was measured. Elsewhere it is less.
constexpr Duration kCostOfLook = 35us;

// When a step escapes.
struct Rule {
  Duration allowance;
  double least_looks;
  Duration least_between_looks;
};
// Where marks are much of the code, the estimate grows fast and is soon sure.
constexpr double kDenseShare = 0.45;
constexpr double kLooksInDenseCode = 3;
constexpr Duration kBetweenLooksInDenseCode = 100us;
// In ordinary code it grows slowly, and one look says little. An escape costs a scan, for which a
// full core has no time, so there it must be sure.
constexpr Rule kOrdinaryRule{MarkAllowance::kMost, 10, 500us};
// With idle time. The rest of 1.5 ms is for the escape, or else for listing the marks.
constexpr Duration kBoundedAllowance = 1000us;
constexpr Duration kBetweenBoundedLooks = 500us;
constexpr uint8_t kStrideOfPhase = 159;  // The golden section of 256, which spreads them evenly.
// That of a loop of stores. Ordinary code can pass for dense in three looks.
constexpr double kFloodShare = 0.58;
// For jobs that only other threads have run. Marks slow a typical game by no more.
constexpr double kUnseenShare = 0.2;
// A look that is later than this was held up by a stall of the machine, in which no marks ran.
constexpr Duration kMostLate = 200us;
// Code that has a page fault this often is filling new memory. Most of its time is the kernel's,
// which three looks can miss, so it is judged as ordinary code.
constexpr Duration kMostBetweenFaultsOfFill = 25us;
// That is slow to be sure, so a loop of stores also escapes once it has filled this many pages. If
// it did so byte by byte, marks have added about 1.2 ms.
constexpr int64_t kMostFilledPages = 9 * limits::kMiB / capture::kPageBytes;
// For a step that is to escape, but was in the middle of a mark.
constexpr Duration kRetry = 20us;

static_assert(game::kJobSignal == capture::kAlarmSignal);

timer_t timer;

void set_timer(Duration from_now) {
  const itimerspec times{.it_value = {.tv_nsec = from_now / 1ns}};
  timer_settime(timer, 0, &times, nullptr);
}

Duration time_to_spend(Duration allowance) { return allowance * 100 / kMostPercent; }

Duration part_of(Duration time, double share) {
  return std::chrono::duration_cast<Duration>(time * share);
}

void stop_timer() { set_timer(0s); }

// On a job thread. One that is in the middle of a mark has the tick thread signal it again.
void follow_escape(ucontext_t& interrupted) {
  if (!MarkedCode::follow_suspension(interrupted)) set_timer(kRetry);
}

// A job thread's timer may outlast the room, and so must this. Its signal may stand for an escape's
// too, if both were pending.
void listen_to_job_alarms() {
  [[maybe_unused]] static const auto* const listener =
      new capture::AlarmListener(capture::AlarmSource::kJobTimer, [](ucontext_t& interrupted) {
        follow_escape(interrupted);
        game::on_job_alarm(interrupted);
      });
  game::enable_job_alarms();
}

// A signal that falls due in a page fault comes at the instruction that faulted. The processor sets
// the resume flag at every fault, and not when it interrupts an ordinary instruction.
bool was_in_page_fault(const ucontext_t& interrupted) {
  constexpr greg_t kResumeFlag = 1 << 16;
  return (interrupted.uc_mcontext.gregs[REG_EFL] & kResumeFlag) != 0;
}

}  // namespace

MarkAllowance::MarkAllowance()
    : listener_(capture::AlarmSource::kTimer, std::bind_front(&MarkAllowance::on_timer, this)),
      jobs_listener_(capture::AlarmSource::kEscape, follow_escape) {
  sigevent event{.sigev_signo = capture::kAlarmSignal, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  // A clock of processor time would be looked at only with each tick of the kernel's.
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) fail_errno("make a timer");
  listen_to_job_alarms();
  // That comes before any call that might sleep, which the signal would cut short.
  MarkedCode::on_removal(stop_timer);
  MarkedCode::resume();
}

MarkAllowance::~MarkAllowance() {
  MarkedCode::on_removal(nullptr);
  timer_delete(timer);
}

void MarkAllowance::begin_step(Duration spent, bool has_idle_time, Duration end) {
  share_in_jobs_ = kUnseenShare;
  spent_ = spent + end;
  has_idle_time_ = has_idle_time;
  share_.begin_step();
  MarkedCode::follow_suspension();
  added_ = step_time_ = Duration();
  looked_at_ = capture::thread_cpu_time();
  faults_before_ = faults_ = capture::FaultAlarm::faults();
  give_way_to_any_debugger(nullptr);  // First, or its breakpoints would be covered by detours.
  stepping_ = MarkedCode::resume();
  // At a fixed time, looks would meet the same code in every step of a steady game.
  phase_ += kStrideOfPhase;
  first_look_ = time_to_spend(kMost - end) - kBetweenBoundedLooks * phase_ / 256;
  if (stepping_) look_in(first_look_);
  give_way_to_any_debugger(nullptr);  // One that came before the timer was set.
}

void MarkAllowance::skip_step() {
  added_ = Duration();
  give_way_to_any_debugger(nullptr);
  MarkedCode::suspend();
}

capture::StepTimes MarkAllowance::end_step() {
  const bool has_marks = stepping_.exchange(false);  // First, so that no look comes after it.
  if (has_escaped_.exchange(false)) {
    stop_timer();
    return {.by_marks = added_, .outlasted_marks_at = is_dense_ ? 0s : step_time_};
  }
  if (!has_marks) return {.by_marks = added_};
  stop_timer();
  if (share_.looks() == 0) return {.by_marks = added_};
  const Duration since_look = std::min(capture::thread_cpu_time() - looked_at_, next_look_);
  return {.by_marks = added_.load() + part_of(since_look, share_.likely()),
          .is_rough = share_.is_rough()};
}

bool MarkAllowance::give_way_to_any_debugger(ucontext_t* interrupted) {
  if (!debugger_.has_attached() || has_given_way_.exchange(true)) return false;
  stepping_ = false;
  stop_timer();
  MarkedCode::give_way_to_debugger(interrupted);
  return true;
}

void MarkAllowance::look_in(Duration time) { set_timer(next_look_ = time); }

// The timer runs out while a debugger has a step stopped, so this comes before the game goes on.
void MarkAllowance::on_timer(ucontext_t& interrupted) {
  MarkedCode::follow_suspension(interrupted);  // A job thread's signal may have merged with this.
  if (has_escaped_) game::interrupt_job_threads();
  if (!stepping_ || give_way_to_any_debugger(&interrupted)) return;
  look(interrupted);
  give_way_to_any_debugger(&interrupted);  // One that came while no timer was running.
}

// While this thread waits for others' jobs, it is their marks that hold up the step.
Duration MarkAllowance::take_time_since_look() {
  const Duration now = capture::thread_cpu_time();
  const Duration own = now - std::exchange(looked_at_, now);
  if (!game::is_waiting_for_jobs()) return own;
  const Duration theirs = game::job_threads_cpu_time();
  return std::max(own, std::min(theirs - std::exchange(jobs_looked_at_, theirs), next_look_));
}

double MarkAllowance::share_at(const ucontext_t& interrupted) {
  if (game::is_waiting_for_jobs()) return share_in_jobs_;
  const double share = MarkedCode::added_percent(interrupted.uc_mcontext.gregs[REG_RIP]) / 100.0;
  if (game::job_threads_are_busy() && share > 0) share_in_jobs_ = share;
  return share;
}

void MarkAllowance::look(ucontext_t& interrupted) {
  const Duration since_look = take_time_since_look();
  step_time_ += std::min(since_look, next_look_ + kMostLate);
  // The timer counts the time of other threads too. Looks that this brings forward would give the
  // start of a step too much weight, and marks cannot have spent their allowance yet.
  if (const Duration rest = first_look_ - step_time_; rest > kMostLate) return look_in(rest);
  const double here = share_at(interrupted);
  share_.add_look(was_in_page_fault(interrupted) ? 0 : here);
  const int64_t faults = capture::FaultAlarm::faults();
  const bool is_filling =
      (faults - std::exchange(faults_, faults)) * kMostBetweenFaultsOfFill >= since_look;
  const bool has_filled_too_much =
      here >= kFloodShare && faults - faults_before_ > kMostFilledPages;
  const auto added_at = [&](double share) {
    return part_of(step_time_, share) + part_of(kCostOfLook, share_.looks());
  };
  const auto is_dense = [&](double share) { return share >= kDenseShare && !is_filling; };
  const auto rule_for = [&](double share) {
    if (is_dense(share))
      return Rule{kMost - spent_.load(), kLooksInDenseCode, kBetweenLooksInDenseCode};
    if (has_idle_time_) return Rule{kBoundedAllowance - spent_.load(), 1, kBetweenBoundedLooks};
    return kOrdinaryRule;
  };
  added_ = added_at(share_.likely());
  is_dense_ = is_dense(share_.suspected());
  const double share = has_idle_time_ ? share_.cautious() : share_.likely();
  const Rule rule = rule_for(share);
  const bool may_be_spent = share_.looks() >= rule.least_looks && added_at(share) > rule.allowance;
  // Caution alone costs no room a scan: marks must have been seen, or the looks cost too much.
  const bool is_spent =
      may_be_spent && (share_.has_marks_in_mid_step() || added_at(0) > rule.allowance);
  if (may_be_spent && !is_spent && here > 0 && !has_filled_too_much)
    return look_in(kBetweenLooksInDenseCode);
  if (!is_spent && !has_filled_too_much) {
    // Looks are dear, so the next one comes no sooner than the allowance could be spent.
    const double worst = std::max(share_.suspected(), share);
    const Rule strictest = rule_for(worst);
    return look_in(std::max(time_to_spend(strictest.allowance - added_at(worst)),
                            strictest.least_between_looks));
  }

  if (!MarkedCode::suspend(interrupted)) return look_in(kRetry);
  stepping_ = false;
  has_escaped_ = true;
  ++escapes_;
}

}  // namespace tickrec::room
