#pragma once

#include <optional>
#include <vector>

#include "gateway/index/index.hpp"
#include "gateway/repair/dispatcher.hpp"
#include "protocol/repair_planner.hpp"

// Applies the repair planner to a gateway's index.
namespace tickrec::gateway {

// Its pointers are valid until the next wait.
struct RepairOrder : Burden {
  using Kind = protocol::RepairKind;

  Kind kind;
  unsigned copies_left = 0;  // Within a kind, fewest first.
  std::vector<HoldId> holds;
  std::vector<const Recorder*> keepers;
  protocol::RepairStep<Recorder>::Notes notes;
  unsigned up_to_percent = 0;  // Of a move: how full it may make the target's share.
};

struct RepairPlan {
  std::optional<RepairOrder> order;
  // If there is no order: when there may be one, even if nothing is heard in the meantime.
  os::Time look_again = os::kNever;
};

// Each `attempt` after the first tries other recorders.
RepairPlan plan_repair(const Index& index, const Mark& mark, os::Time now, unsigned attempt);

// Whether a plan for it may have an order: it lacks a copy, or has one too many. If so, a lower
// rank is more urgent. A likeness will do.
std::optional<unsigned> repair_rank(const Index& index, const Mark& mark);

// Whether the mark would have all its copies without the recorders that are draining.
bool is_safe_from_drain(const Index& index, const Mark& mark, const Recorder& draining);
uint64_t marks_unsafe_from_drain(const Index& index, const Recorder& draining);
// Not just of a third zone, or of more copies while it is released.
bool is_in_need_of_copy(const Index& index, const Mark& mark);
// The marks of which a silent recorder may have taken a copy since its last report, and before it
// could hear of its drain: fewer copies of them are known than an acknowledged one has.
size_t marks_it_may_have_unreported(const Index& index, const Recorder& draining);

using Wish = protocol::Wish<Recorder>;

// Where to add a copy to `spread`, or null.
const Recorder* choose_target(const Index& index, const Spread& spread, const Wish& wish);
// For a copy of any part of the mark. Marks of one session wish alike, and so go on sharing bytes.
Wish wish_for(const Index& index, const Mark& mark, unsigned attempt);

}  // namespace tickrec::gateway
