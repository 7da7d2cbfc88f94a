#include "sdk/room/mark_allowance.hpp"

#include <unistd.h>

#include "base/error.hpp"
#include "game/loader/marked_code.hpp"

namespace tickrec::room {
namespace {

using namespace std::chrono_literals;
using capture::Duration;
using game::MarkedCode;

// No shorter step can pass an allowance, even if it is nearly all marks.
constexpr Duration kFirstLook = 1500us;
// A look costs about a hundredth of this.
constexpr Duration kBetweenLooks = 500us;
// Once half of the allowance has gone, so that no one look decides on an escape, or is late for it.
constexpr Duration kBetweenCloseLooks = 125us;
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

void MarkAllowance::begin_step(Duration spent) {
  allowance_ = kMost - spent;
  between_looks_ = kBetweenLooks;
  sampled_ = added_in_sample_ = Duration();
  stepping_ = MarkedCode::resume();
  if (stepping_) set_timer(kFirstLook, kBetweenLooks);
}

Duration MarkAllowance::end_step() {
  if (stepping_.exchange(false)) stop_timer();
  return added();
}

// While the thread is preempted its signals merge into one, so that time is not counted.
Duration MarkAllowance::added() const {
  const Duration sampled = sampled_;
  if (sampled == 0s) return 0s;
  const auto percent = 100 * added_in_sample_.load() / sampled;
  return added_in_sample_.load() + (kFirstLook - kBetweenLooks) * percent / 100;
}

void MarkAllowance::look(ucontext_t& interrupted) {
  if (!stepping_) return;
  const Duration allowance = allowance_;
  if (added() <= allowance) {
    const Duration since = between_looks_;
    const unsigned percent = MarkedCode::added_percent(interrupted.uc_mcontext.gregs[REG_RIP]);
    sampled_ = sampled_.load() + since;
    added_in_sample_ = added_in_sample_.load() + since * percent / 100;
  }
  if (added() <= allowance / 2) return;
  if (added() <= allowance) {
    if (between_looks_.exchange(kBetweenCloseLooks) != kBetweenCloseLooks)
      set_timer(kBetweenCloseLooks, kBetweenCloseLooks);
    return;
  }
  if (!MarkedCode::suspend(interrupted)) return set_timer(kRetry, 0s);
  stepping_ = false;
  stop_timer();
  ++escapes_;
}

}  // namespace tickrec::room
