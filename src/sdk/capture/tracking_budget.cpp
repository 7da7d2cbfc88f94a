#include "sdk/capture/tracking_budget.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "sdk/capture/mapping.hpp"

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAlarmCost = 15us;
// The allowance is for a step that escapes. One that does not may add less.
constexpr Duration kMostInFaults = 1200us;

// This many faults are worth having in any world, and more only if each saves a scan of this many
// pages. A fault costs as much as ten of those, and it is the tick thread that pays.
constexpr size_t kLightStepFaults = 160;
constexpr size_t kPagesWorthAFault = 20;

size_t huge_pages_in(size_t pages) { return (pages + kHugePagePages - 1) / kHugePagePages; }

// One step is taken for all, so the others may be a fifth heavier.
size_t with_margin(size_t faults) { return faults + faults / 5; }

std::vector<Duration> escape_costs(const TrackingCosts& costs, size_t world_pages,
                                   const std::function<bool(size_t)>& is_huge) {
  std::vector<Duration> sums{0s};
  for (size_t first = 0; first < world_pages; first += kHugePagePages) {
    const Duration each = is_huge(first) ? costs.huge_lift : costs.small_lift;
    sums.push_back(sums.back() + each * std::min(kHugePagePages, world_pages - first));
  }
  return sums;
}

}  // namespace

TrackingBudget::TrackingBudget(const TrackingCosts& costs, Duration allowance, size_t world_pages,
                               const std::function<bool(size_t)>& is_huge)
    : costs_(costs),
      allowance_(allowance),
      world_pages_(world_pages),
      escape_costs_(escape_costs(costs, world_pages, is_huge)),
      reach_(find_reach()) {
  if (reach_ > 0) return;
  fail(Cause::kSystem,
       "page faults are too slow here to fit in a step; use hardware virtualisation, or none");
}

bool TrackingBudget::was_huge(size_t page) const {
  const size_t index = page / kHugePagePages;
  return (index + 1) * kHugePagePages <= world_pages_ &&
         escape_costs_[index + 1] - escape_costs_[index] == costs_.huge_lift * kHugePagePages;
}

// Part of a world is worth less risk than all of it, so it gets no more than can stay whole.
size_t TrackingBudget::find_reach() const {
  if (reserve(world_pages_, 0) <= allowance_) return world_pages_;
  size_t whole = world_pages_ / kHugePagePages;
  while (whole > 0 && reserve(whole * kHugePagePages, whole) > allowance_) --whole;
  return whole * kHugePagePages;
}

// Less than the reach is tracked only where that saves half of the scan, and only scattered writes
// have fewer faults for it.
size_t TrackingBudget::worth_tracking(Writes writes, size_t whole_pages) const {
  const bool is_sparse = writes.are_scattered && writes.faults <= reach_ / kPagesWorthAFault;
  if (writes.faults > kLightStepFaults && !is_sparse) return 0;
  const size_t least = std::min(reach_, world_pages_ / 2 + 1);
  for (size_t pages = reach_; pages >= least; pages = (huge_pages_in(pages) - 1) * kHugePagePages) {
    const size_t faults = writes.are_scattered ? writes.faults * pages / reach_ : writes.faults;
    if (allows(with_margin(faults), pages, whole_pages, allowance_)) return pages;
  }
  return 0;
}

Duration TrackingBudget::cost_of(size_t faults) const {
  return costs_.fault * faults + kAlarmCost * faults / FaultAlarm::kPeriod;
}

Duration TrackingBudget::reserve(size_t pages, size_t whole_pages) const {
  return cost_of(FaultAlarm::kPeriod) + escape_costs_[huge_pages_in(pages)] +
         costs_.split * std::min(whole_pages, pages / kHugePagePages);
}

Duration TrackingBudget::cold_walks(size_t whole_pages) const {
  return costs_.cold_walk * (reach_ / kHugePagePages - whole_pages);
}

bool TrackingBudget::allows(size_t faults, size_t pages, size_t whole_pages,
                            Duration allowance) const {
  return faults < kQuietStepFaults || (cost_of(faults + FaultAlarm::kPeriod) <= kMostInFaults &&
                                       cost_of(faults) + reserve(pages, whole_pages) <= allowance);
}

}  // namespace tickrec::capture
