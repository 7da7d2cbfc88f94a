#pragma once

#include <optional>
#include <set>
#include <vector>

#include "gateway/index.hpp"

// What to repair next. Every gateway that has heard the same inventories makes the same plan, so
// two that repair one mark at once make one copy, not two.
namespace tickrec::gateway {

// Its pointers are valid until the next wait.
struct RepairOrder {
  enum class Kind : uint8_t { kCopyHolds, kCopyRecords, kDropSpares };

  Kind kind;
  const Recorder* actor;   // Who is given the order.
  const Recorder* target;  // Who gains or loses a copy.
  unsigned copies_left;    // Fewest first. Then come spares, and last moves.
  uint64_t bytes = 0;
  std::vector<HoldId> holds;
  std::vector<const Recorder*> keepers;
  protocol::Append records;
  // Marks of one session share bytes, so a move frees little until the rest of its batch follows.
  std::optional<size_t> batch;
};

struct RepairPlan {
  std::optional<RepairOrder> order;
  // If there is no order: when there may be one, even if nothing is heard in the meantime.
  os::Time look_again = os::kNever;
};

// Each `attempt` after the first tries other recorders.
RepairPlan plan_repair(const Index& index, const Mark& mark, os::Time now, unsigned attempt);

// Whether some shares are nearly full and others have room, and so few have that an F8 may soon be
// refused, as after empty recorders join a small, full cluster.
bool needs_balancing(const Index& index);
// Those that plan_repair() may then move.
std::set<MarkId> marks_to_balance(const Index& index);

// Whether the mark would have all its copies without the recorders that are draining.
bool is_safe_from_drain(const Index& index, const Mark& mark, const Recorder& draining);

struct SessionOrder {
  const Recorder* source;
  const Recorder* target;
  StepRange steps;
  uint64_t bytes;
};

// A copy of the newest of the `lost` steps that are still kept, but on too few machines.
std::optional<SessionOrder> plan_session_repair(const Index& index, const Session& session,
                                                const StepSet& lost, unsigned attempt);

// Where to add a copy, or null. `familiar` recorders already have some of the bytes, and come
// first. Then come those near them on the ring, which are likely to have the same map.
const Recorder* choose_target(const Index& index, const Spread& spread,
                              const std::vector<const Recorder*>& familiar, size_t seed,
                              unsigned attempt);

}  // namespace tickrec::gateway
