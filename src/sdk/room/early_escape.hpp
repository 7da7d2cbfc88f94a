#pragma once

#include <algorithm>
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
  // More long steps in a row than this are the room's usual ones.
  static constexpr uint32_t kMostStepsOfLoad = 128;

  // The server waits for its hashes.
  void allow() { is_allowed_ = true; }
  // Whether the next step may escape early.
  bool applies() const {
    return is_allowed_ && debt_steps_ <= kNeedlessForgiven * kStepsPerNeedless;
  }
  // Whether the last step looks like part of a load, which says nothing of the steps after it.
  bool is_loading() const { return long_steps_ > 0 && long_steps_ <= kMostStepsOfLoad; }

  // Call one of these two after each step.
  void note_no_escape() {
    debt_steps_ -= std::min(debt_steps_, 1U);
    long_steps_ = 0;
  }
  // They are the step's time before its escape and after it. One that ran as long again would have
  // escaped anyway.
  void note_escape(std::chrono::nanoseconds before, std::chrono::nanoseconds after) {
    if (!applies()) return note_no_escape();
    long_steps_ = after >= before ? long_steps_ + 1 : 0;
    if (after < before) debt_steps_ += kStepsPerNeedless;
  }

 private:
  bool is_allowed_ = false;
  uint32_t debt_steps_ = 0;
  uint64_t long_steps_ = 0;  // In a row.
};

}  // namespace tickrec::room
