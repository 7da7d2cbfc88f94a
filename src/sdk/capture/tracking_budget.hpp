#pragma once

#include <functional>
#include <vector>

#include "sdk/capture/fault_alarm.hpp"
#include "sdk/capture/tracking_costs.hpp"

namespace tickrec::capture {

// What a step would cost if all that can be tracked were.
struct Writes {
  size_t faults = 0;
  bool are_scattered = false;  // So that any part of the world has its share of them.
};

// A step with fewer faults than this is quiet, and never escapes. The alarm counts on from step to
// step, so it rings in these too, and waiting for its next ring risks that many more than planned.
constexpr size_t kQuietStepFaults = FaultAlarm::kPeriod / 2;

// Reckons how much of a world a step can afford to track. It is always the first part, since that
// is where a game's globals and its oldest allocations are. `whole_pages` is how many huge pages,
// the first, may still be unsplit.
class TrackingBudget {
 public:
  // `is_huge` says whether a page was allocated as part of a huge one. Throws kSystem, with the
  // remedy, if nothing can be tracked within `allowance`.
  TrackingBudget(const TrackingCosts& costs, Duration allowance, size_t world_pages,
                 const std::function<bool(size_t page)>& is_huge);

  const TrackingCosts& costs() const { return costs_; }
  // What `is_huge` said of this page's whole huge page, before tracking split any.
  bool was_huge(size_t page) const;
  // The most pages that are ever tracked: an escape takes longer the more there are.
  size_t reach() const { return reach_; }
  // The pages to track in a room whose steps are like this one, or none if it had better scan.
  size_t worth_tracking(Writes writes, size_t whole_pages = 0) const;

  Duration cost_of(size_t faults) const;
  // What a step must have left to go on until the alarm's next ring, and escape then.
  Duration reserve(size_t pages, size_t whole_pages) const;
  // What a rewrite pays, tracked or not, for the split huge pages of a room that had been quiet.
  Duration cold_walks(size_t whole_pages) const;
  // Whether a step that has had this many faults may go on. Safe in a signal handler.
  bool allows(size_t faults, size_t pages, size_t whole_pages, Duration allowance) const;

 private:
  size_t find_reach() const;

  const TrackingCosts costs_;
  const Duration allowance_;
  const size_t world_pages_;
  const std::vector<Duration> escape_costs_;  // By how many huge pages' worth is tracked.
  const size_t reach_;
};

}  // namespace tickrec::capture
