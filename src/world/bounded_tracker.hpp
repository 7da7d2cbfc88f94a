#pragma once

#include <optional>

#include "world/fault_alarm.hpp"
#include "world/memory.hpp"
#include "world/page_hashes.hpp"
#include "world/protector.hpp"
#include "world/tracking_costs.hpp"
#include "world/write_tracker.hpp"

namespace tickrec::world {

// Tracks a step's writes for as long as its page faults fit in an allowance. Just before they would
// not, it escapes: it lifts all protection, and the rest of that step runs at full speed, unseen.
// Tracking resumes once the steps are light again.
//
// A huge page that is mapped whole is quick to list, to lift and to scan, but a step must keep time
// in reserve for splitting it. So huge pages stay whole until a step could have used that time.
class BoundedTracker {
 public:
  // An escape takes longer the more is tracked, so this covers only as much of the start of the
  // world as fits in `allowance`. Throws kSystem, with the remedy, where tracking is not allowed.
  BoundedTracker(const Memory& memory, Duration allowance);

  size_t pages() const { return reach_.pages; }
  uint64_t escapes() const { return escapes_; }

  void begin_step(Duration allowance);
  // Returns what tracking cost during the step.
  Duration end_step();
  // Marks stale each page that the step may have written, and prepares for the next.
  void collect(PageHashes& hashes, Deadline deadline);

 private:
  struct Reach {
    size_t pages = 0;
    Duration escape_cost{};
  };

  Reach reach_within(size_t world_pages, Duration allowance) const;
  // What a step must have left to go on until the alarm's next ring, and escape then.
  Duration reserve(Duration escape_cost, size_t whole_pages) const;
  void protect(size_t first, size_t end);
  void on_alarm();
  Duration cost_so_far() const;
  bool was_light(const PageHashes& hashes) const;
  void split_a_huge_page();

  WriteTracker tracker_;
  const TrackingCosts costs_;
  const Reach reach_;
  std::atomic<bool> is_open_ = false;  // Nothing is protected, and nothing seen.
  Protector protector_;
  std::optional<FaultAlarm> alarm_;
  std::thread::id alarm_thread_;

  uint32_t steps_as_it_is_ = 0;  // Since it last escaped or resumed.
  uint32_t steps_to_stay_open_ = 1;
  bool wants_split_pages_ = false;

  // Shared with the alarm, which runs on the same thread.
  std::atomic<size_t> whole_pages_;  // Only this many huge pages, the first, may still be whole.
  std::atomic<bool> stepping_ = false;
  std::atomic<Duration> allowance_;
  std::atomic<Duration> spent_in_alarms_;
  std::atomic<int64_t> faults_before_ = 0;
  std::atomic<uint64_t> escapes_ = 0;
  uint64_t escapes_collected_ = 0;
};

}  // namespace tickrec::world
