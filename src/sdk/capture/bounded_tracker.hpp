#pragma once

#include "sdk/capture/memory.hpp"
#include "sdk/capture/page_hashes.hpp"
#include "sdk/capture/protector.hpp"
#include "sdk/capture/resumption.hpp"
#include "sdk/capture/step_faults.hpp"
#include "sdk/capture/write_tracker.hpp"

namespace tickrec::capture {

// Tracks a step's writes for as long as its page faults fit in an allowance. Just before they would
// not, it escapes: it lifts all protection, and the rest of that step runs at full speed, unseen.
// Tracking then resumes over as much of the world as the steps can afford.
//
// A huge page that is mapped whole is quick to list, to lift and to scan, but a step must keep time
// in reserve for splitting it. So huge pages stay whole until a step could have used that time.
class BoundedTracker {
 public:
  // Throws kSystem, with the remedy, where tracking is not allowed.
  BoundedTracker(const Memory& memory, Duration allowance,
                 const TrackingCosts& costs = TrackingCosts::measure());

  // It covers only this much of the start of the world.
  size_t reach() const { return budget_.reach(); }
  // How much of that the next step will have tracked.
  size_t tracked_pages() const { return tracked_pages_; }
  uint64_t escapes() const { return escapes_; }

  // Lifts all protection, as an escape does, for while something else follows the writes.
  void stand_by();
  // That may use these meanwhile, since a world can have only one of each.
  WriteTracker& writes() { return tracker_; }
  StepFaults& faults() { return faults_; }
  bool was_huge(size_t page) const { return budget_.was_huge(page); }
  const TrackingCosts& costs() const { return budget_.costs(); }

  void begin_step(Duration allowance);
  // Returns what tracking cost during the step.
  Duration end_step();
  // Marks stale each page in reach that the step may have written, and prepares for the next.
  void collect(PageHashes& hashes, Deadline deadline);

 private:
  void protect(size_t first, size_t end);
  void on_alarm();
  void split_a_huge_page();

  WriteTracker tracker_;
  const TrackingBudget budget_;
  std::atomic<size_t> tracked_pages_;  // Nothing past these is protected, and nothing seen.
  Protector protector_;
  const StepFaults::Ring ring_ = [this] { on_alarm(); };
  StepFaults faults_;

  Resumption resumption_{budget_};
  uint64_t quiet_steps_ = 0;  // In a row.

  // Shared with the alarm, which runs on the same thread.
  std::atomic<size_t> whole_pages_;  // Only this many huge pages, the first, may still be whole.
  std::atomic<Duration> allowance_;
  std::atomic<Duration> cost_with_escape_;  // Zero in a step that has not escaped.
  std::atomic<uint64_t> escapes_ = 0;
  uint64_t escapes_collected_ = 0;
};

}  // namespace tickrec::capture
