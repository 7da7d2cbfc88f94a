#pragma once

#include <string>

#include "sdk/capture/bounded_tracker.hpp"
#include "sdk/capture/hasher.hpp"
#include "sdk/capture/working_set.hpp"

namespace tickrec::capture {

// Hashes a live world after every step, while adding a bounded time to the tick thread whatever the
// game writes. docs/internals/capture.md explains how. Each tick goes:
//
//   settle()       takes the last step's hash, if that was still being worked out
//   begin_step()
//   the game's step
//   end_step()     gives this step's hash if it is light, and otherwise starts a scan
class Capture {
 public:
  // All that a step is planned to cost. The rest of the promised 2 ms is margin.
  static constexpr Duration kAllowance = std::chrono::microseconds(1200);
  // The same with marks, whose costs vary less than those of page faults.
  static constexpr Duration kAllowanceWithMarks = std::chrono::microseconds(1400);
  // The part of it that settle() may spend on a scan that the idle time was too short for.
  static constexpr Duration kCatchUp = std::chrono::microseconds(500);

  // Hashes the world as it is now, at `step`. `on_scanned` is called, on another thread, when a
  // step's hash has reached the feed during idle time.
  Capture(
      const Memory& memory, Step step, CaptureFeed& capture_feed,
      Tracking tracking = Tracking::kAutomatic, std::function<void(Step)> on_scanned = [](Step) {});

  // `callback` runs in end_step(), before that step's hash is posted, if the world turns out to
  // have been written unseen. The hash then includes that write, which no log has.
  void on_missed_write(std::function<void()> callback) { on_missed_write_ = std::move(callback); }

  // How long settle() should have before the next step.
  Deadline catch_up() const;
  // The hash of the last step, or nothing if it could not be finished by `deadline`.
  std::optional<StateHash> settle(Deadline deadline = {});
  // `spent` is what recording has already added to this tick.
  void begin_step(Duration spent = {});
  // Before end_step(), if the step has made the world larger.
  void grow(size_t pages);
  // Before end_step(), if the step is unlike those to come, so that no WorkingSet starts from it.
  void put_off_working_set() {
    if (working_set_) working_set_->put_off();
  }
  // `added_by_marks` is what they have added to the step.
  std::optional<StateHash> end_step(Duration added_by_marks = {});

  // What marks, page faults and escaping added inside the game's last step.
  Duration added_during_step() const { return added_during_step_; }
  bool tracks_writes() const { return marks_ || tracker_; }
  bool follows_marks() const { return marks_.has_value(); }
  // Whether the next step must mark its writes. It need not while a WorkingSet stands in.
  bool needs_marks() const { return marks_ && !(working_set_ && working_set_->replaces_marks()); }
  // How many steps wrote too much to be tracked to their end.
  uint64_t escapes() const {
    return (tracker_ ? tracker_->escapes() : 0) + (working_set_ ? working_set_->escapes() : 0);
  }

 private:
  // These three mark stale each page that the step may have written.
  void collect_marks_or_working_set(Duration added_by_marks, Deadline deadline);
  void collect_marks();
  void collect_faults(Deadline deadline);
  void audit(size_t pages);
  void take_in_missed_write(std::string_view where);
  void give_up_marks();
  void stop_tracking(std::string_view why);
  std::optional<StateHash> refresh(Deadline deadline);

  size_t pages_;
  Step step_;
  CaptureFeed& capture_feed_;
  PageHashes hashes_;
  std::optional<WriteMarks> marks_;
  // It takes too long to make between steps, so it stands by while there are marks.
  std::optional<BoundedTracker> tracker_;
  std::optional<WorkingSet> working_set_;  // While there are both.
  std::string why_no_tracker_;
  std::function<void()> on_missed_write_ = [] {};

  Duration allowance_{};
  Duration added_during_step_{};
  Duration added_during_step_before_{};
  bool short_of_idle_time_ = false;
  size_t next_audited_ = 0;
};

// Why this process could not track writes, with the remedy; nothing if it could.
std::optional<std::string> why_tracking_is_unavailable();

}  // namespace tickrec::capture
