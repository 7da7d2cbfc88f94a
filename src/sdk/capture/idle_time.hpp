#pragma once

#include <cstdint>
#include <limits>

#include "sdk/capture/threads.hpp"

namespace tickrec::capture {

// Judges whether a room's core has idle time, which decides how the room pays for its hashes:
//
// - With idle time, a step's cost is bounded, and the rest of the work is done between steps.
// - On a full core, the room takes the way that costs least in all, and a step first finishes the
//   hash of the one before. So a step is late rather than unhashed.
//
// A core is full once hashes are often unfinished as the next step begins, or the room uses most of
// its container's quota. The cheaper way hides both signs, so the room later tries the other again.
// A room that had to wait for its core as it started takes it to be full from its first step.
class IdleTime {
 public:
  struct Pace {
    Duration period = std::chrono::microseconds(33'333);
    double quota_cores = std::numeric_limits<double>::infinity();
    // How long the room's start waited for a processor, as a multiple of how long it ran.
    double waits_at_start = 0;
  };
  explicit IdleTime(Pace pace);

  const Pace& pace() const { return pace_; }
  bool is_there() const { return steps_to_wait_ == 0; }

  // Call it as each step begins. `hurried` is the time that it took to finish the last one's hash.
  void note_step(bool was_short, Duration hurried);
  // Whether the next step may finish a hash that takes so long. In the long run, such work takes
  // at most half of the room's time, or a large world would slow its game for good.
  bool can_hurry(Duration time) const { return time <= patience_; }

  // Whether note_use() is due. It never is without a quota.
  bool wants_use() const;
  // The processor time that the process has had, by `now`.
  void note_use(Duration used, Clock::time_point now);

 private:
  static constexpr Duration kMostPatience = std::chrono::seconds(1);

  void note_full();

  const Pace pace_;
  uint64_t steps_ = 0;
  uint32_t debt_ = 0;
  uint32_t steps_to_wait_ = 0;
  uint32_t wait_ = 0;  // What that last started from.
  uint64_t steps_since_wait_ = 0;
  Duration patience_ = kMostPatience;
  Duration used_{};
  Clock::time_point used_by_;
};

// Pace::waits_at_start for this thread, from its beginning. Zero if the kernel does not say.
double waits_of_thread();

}  // namespace tickrec::capture
