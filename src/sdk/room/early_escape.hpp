#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>

namespace tickrec::room {

// Decides which steps may escape from their marks before it is sure that they must.
//
// By the time that is sure, marks have added most of 2 ms, and a step that loads a level also logs
// the files that it reads. An escape costs a scan, so only a server that waits for its hashes can
// risk a needless one without losing a hash. Even there, needless ones are kept rare.
class EarlyEscape {
 public:
  // In the long run, about one in 2 s is needless. A load has a few shorter steps close together.
  static constexpr uint32_t kStepsPerNeedless = 64;
  static constexpr uint32_t kNeedlessForgiven = 16;
  // A busy room's ordinary steps use all of those up, so more are kept for steps that read files.
  static constexpr uint32_t kNeedlessForgivenAfterRead = 2 * kNeedlessForgiven;
  // More long steps in a row than this are the room's usual ones.
  static constexpr uint32_t kMostStepsOfLoad = 128;

  // The server waits for its hashes.
  void allow() { is_allowed_ = true; }
  // The step under way has logged a large reading, as a load does.
  void note_read() { has_read_ = true; }
  // Whether the step under way, or else the next, may escape early.
  bool applies() const {
    const uint32_t forgiven = has_read_ ? kNeedlessForgivenAfterRead : kNeedlessForgiven;
    return is_allowed_ && debt_steps_ <= forgiven * kStepsPerNeedless;
  }
  // Whether the last step looks like part of a load, which says nothing of the steps after it.
  bool is_loading() const { return long_steps_ > 0 && long_steps_ <= kMostStepsOfLoad; }

  // Call one of these two after each step.
  void note_no_escape() {
    debt_steps_ -= std::min(debt_steps_, 1U);
    long_steps_ = 0;
    has_read_ = false;
  }
  // They are the step's time before its escape and after it. One that ran as long again would have
  // escaped anyway.
  void note_escape(std::chrono::nanoseconds before, std::chrono::nanoseconds after) {
    if (!applies()) return note_no_escape();
    long_steps_ = after >= before ? long_steps_ + 1 : 0;
    if (after < before) debt_steps_ += kStepsPerNeedless;
    has_read_ = false;
  }

 private:
  bool is_allowed_ = false;
  std::atomic<bool> has_read_ = false;  // In this step. A signal's handler reads it.
  uint32_t debt_steps_ = 0;
  uint64_t long_steps_ = 0;  // In a row.
};

}  // namespace tickrec::room
