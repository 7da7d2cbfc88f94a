#pragma once

#include <atomic>
#include <ctime>

#include "sdk/capture/alarm_signal.hpp"
#include "sdk/capture/threads.hpp"

namespace tickrec::room {

// Bounds what write marks add to a step, which grows with the step's length and its stores. A timer
// looks where the game is, and so what share of its instructions are marks. If that share of the
// time so far passes the allowance, the step escapes: it goes on in the game's original code.
//
// Use it on the thread that made it. One to a process.
class MarkAllowance {
 public:
  // Nearer to the promised 2 ms than a step's other work is planned, since an escape costs a scan.
  static constexpr capture::Duration kMost = std::chrono::microseconds(1550);

  // Throws kSystem if there can be no timer.
  MarkAllowance();
  MarkAllowance(const MarkAllowance&) = delete;
  ~MarkAllowance();

  // `spent` is what recording has already added to this tick.
  void begin_step(capture::Duration spent);
  // Returns an estimate of what marks have added to the step.
  capture::Duration end_step();

  uint64_t escapes() const { return escapes_; }

 private:
  void look(ucontext_t& interrupted);
  capture::Duration added() const;

  capture::AlarmListener listener_;

  // Shared with the signal's handler, which runs on the same thread.
  std::atomic<capture::Duration> allowance_;
  std::atomic<bool> stepping_ = false;
  std::atomic<capture::Duration> between_looks_;
  std::atomic<capture::Duration> sampled_;  // The time that the looks so far stand for.
  std::atomic<capture::Duration> added_in_sample_;
  std::atomic<uint64_t> escapes_ = 0;
};

}  // namespace tickrec::room
