#pragma once

#include <algorithm>

#include "os/loop.hpp"

namespace tickrec::protocol {

// Judges whether a recorder that has not answered a hold is late enough to be replaced, by how the
// hold's other recorders are doing. In an overloaded cluster all are late, and the base that each
// replacement needs would make them later still.
class Lateness {
 public:
  void note_held(os::Duration took) { longest_hold_ = std::max(longest_hold_, took); }
  // One answered a ping, when it had been at the hold for this long.
  void note_alive(os::Duration waited) { longest_alive_ = std::max(longest_alive_, waited); }

  // Whether one that does not answer pings has been waited for enough. `others_heard` is false if
  // none has answered anything, which points at this machine's own link.
  bool is_silent(os::Duration waited, os::Duration patience, bool others_heard) const {
    if (!others_heard && waited < kSlowFactor * patience) return false;
    const os::Duration usual = std::max(longest_hold_, longest_alive_);
    return waited >= std::min(kOutlierFactor * usual, kMostSilenceFactor * patience);
  }

  // The same for one that does, once another is done. If it is not `alone` in being slow, overload
  // is the likelier cause.
  bool is_slow(os::Duration waited, os::Duration patience, bool alone) const {
    const os::Duration allowed = std::max(kSlowFactor * patience, kOutlierFactor * longest_hold_);
    return waited >= (alone ? allowed : kOutlierFactor * allowed);
  }

 private:
  static constexpr int kOutlierFactor = 4;
  static constexpr int kSlowFactor = 6;
  static constexpr int kMostSilenceFactor = 8;

  os::Duration longest_hold_{};
  os::Duration longest_alive_{};
};

}  // namespace tickrec::protocol
