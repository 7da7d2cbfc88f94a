// A patch that adds a field is rehearsed in a room of its own, which shows what the field starts at
// and whether the original's world can do without what it would have held by now.
#pragma once

#include "rerun/trial.hpp"

namespace tickrec::rerun {

// The session's first steps. If they are gone, the steps up to `last` with everyone joining first.
std::deque<StepRecord> steps_to_rehearse(Recording& recording, Step last);

// Of the new fields of `patched`, which is about to take over from `original`.
types::FirstValues learn_first_values(const Replay& original, const Replay& patched,
                                      std::deque<StepRecord> steps, std::set<std::string> wanted,
                                      const PlayerOptions& player);

// Hands a new room over half way through steps in which the patch, had it played them all, does as
// the original does. If it then departs, so may any hand-over: a new field may mirror older state,
// as a cached total does. `handed_over` has the original build and the first values.
std::optional<Doubt> rehearse_hand_over(Recording& recording, const Snapshot& handed_over,
                                        const Trial& trial);

}  // namespace tickrec::rerun
