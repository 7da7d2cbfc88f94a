#pragma once

#include <atomic>
#include <ctime>

#include "game/loader/debugger.hpp"
#include "sdk/capture/alarm_signal.hpp"
#include "sdk/capture/working_set.hpp"
#include "sdk/room/mark_share.hpp"

namespace tickrec::room {

// Bounds what write marks add to a step, which grows with the step's length and its stores. A timer
// looks where the game is, and so what share of its instructions are marks. If that share of the
// time so far passes the allowance, the step escapes: it goes on in the game's original code.
// While there is idle time to scan in, the estimate leans to too much. Otherwise it must be sure.
// The marks also end, for good, when a debugger attaches.
//
// Use it on the thread that made it. One to a process.
class MarkAllowance {
 public:
  // The allowance of a step that is mostly marks, with time in hand for its escape.
  static constexpr capture::Duration kMost = std::chrono::microseconds(1450);

  // Throws kSystem if there can be no timer.
  MarkAllowance();
  MarkAllowance(const MarkAllowance&) = delete;
  ~MarkAllowance();

  // `spent` is what recording has already added to this tick. `end` is what it would add after an
  // escape, beyond the little that kMost leaves for that.
  void begin_step(capture::Duration spent, bool has_idle_time = false, capture::Duration end = {});
  // In its place, for a step that is to run the original code.
  void skip_step();
  // What marks have added is an estimate. It leaves the game's time out.
  capture::StepTimes end_step();
  // In mid-step, for other work that recording has added.
  void note_spent(capture::Duration time) { spent_ = spent_.load() + time; }

  uint64_t escapes() const { return escapes_; }

 private:
  bool give_way_to_any_debugger(ucontext_t* interrupted);
  void look_in(capture::Duration time);
  void on_timer(ucontext_t& interrupted);
  void look(ucontext_t& interrupted);
  capture::Duration take_time_since_look();
  double share_at(const ucontext_t& interrupted);

  capture::AlarmListener listener_;
  capture::AlarmListener jobs_listener_;

  // Shared with the signal's handler, which runs on the same thread.
  game::DebuggerWatch debugger_;
  std::atomic<capture::Duration> spent_;  // On other things, in this tick.
  bool has_idle_time_ = false;
  bool is_dense_ = false;  // By the last look.
  std::atomic<bool> stepping_ = false;
  std::atomic<bool> has_escaped_ = false;  // In this step.
  std::atomic<bool> has_given_way_ = false;
  MarkShare share_;
  int64_t faults_before_ = 0;           // The thread's page faults, as the step began.
  int64_t faults_ = 0;                  // And at the last look.
  capture::Duration looked_at_{};       // In the thread's processor time.
  capture::Duration jobs_looked_at_{};  // In the job threads', when this one last waited for them.
  double share_in_jobs_ = 0;            // At this thread's last look at a job of its own.
  capture::Duration next_look_{};       // How long after that the timer is set for.
  capture::Duration first_look_{};      // In step_time_.
  uint8_t phase_ = 0;                   // Of that look, in 256ths of the time over which it varies.
  capture::Duration step_time_{};       // Until the last look, less any stalls.
  std::atomic<capture::Duration> added_;  // By the time of the last look, or of the escape.
  std::atomic<uint64_t> escapes_ = 0;
};

}  // namespace tickrec::room
