#pragma once

#include <optional>

#include "world/fault_alarm.hpp"
#include "world/page_hashes.hpp"
#include "world/protector.hpp"
#include "world/views.hpp"
#include "world/write_tracker.hpp"

namespace tickrec::world {

// Tracks a step's writes for as long as its page faults fit in an allowance. Just before they would
// not, it swaps in the open view, and the rest of that step runs at full speed, unseen. Tracking
// resumes once the steps are light again.
class BoundedTracker {
 public:
  // Covers the first `size` bytes. Throws kSystem, with the remedy, where tracking is not allowed.
  BoundedTracker(const Memory& memory, size_t size);
  ~BoundedTracker();

  size_t pages() const { return views_.bytes().size() / kPageBytes; }
  // With less than this, it cannot keep its bound. It grows with the size.
  Duration least_allowance() const { return fault_cost_ * FaultAlarm::kPeriod + swap_cost_; }
  uint64_t escapes() const { return escapes_; }
  // Times faults and swaps again, and keeps the best. Only before the first step.
  void measure_costs();

  void begin_step(Duration allowance);
  // Returns what tracking cost during the step.
  Duration end_step();
  // Marks stale each page that the step may have written, and prepares for the next.
  void collect(PageHashes& hashes, Deadline deadline);

 private:
  void on_alarm();
  Duration cost_so_far() const;
  void open();
  void track();
  bool should_resume(const PageHashes& hashes) const;

  WriteTracker tracker_;
  Views views_;
  Protector protector_;
  std::optional<FaultAlarm> alarm_;
  std::thread::id alarm_thread_;
  Duration fault_cost_ = std::chrono::seconds(1);
  Duration swap_cost_ = std::chrono::seconds(1);

  uint32_t steps_in_view_ = 0;  // Since the last swap.
  uint32_t steps_to_stay_open_ = 1;

  // Shared with the alarm, which runs on the same thread.
  std::atomic<bool> is_open_ = true;
  std::atomic<bool> stepping_ = false;
  std::atomic<Duration> allowance_;
  std::atomic<Duration> spent_in_alarms_;
  std::atomic<int64_t> faults_before_ = 0;
  std::atomic<uint64_t> escapes_ = 0;
  uint64_t escapes_collected_ = 0;
};

}  // namespace tickrec::world
