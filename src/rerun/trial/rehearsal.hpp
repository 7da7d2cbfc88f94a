// A patch is rehearsed in a room of its own, which shows what a new field starts at, and whether
// the original's world can stand in for the one that the patch would have made by now.
#pragma once

#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

// The session's first steps. If they are gone, the steps up to `last` with everyone joining first.
std::deque<StepRecord> steps_to_rehearse(Recording& recording, Step last);

// Of the new fields of `patched`, which is about to take over from `original`.
types::FirstValues learn_first_values(const Replay& original, const Replay& patched,
                                      std::deque<StepRecord> steps, std::set<std::string> wanted,
                                      const PlayerOptions& player);

// Tests a hand-over after which the patch first `departs` in that step, or never. If it rests on
// first values or on `guesses` it must be shown right, and otherwise only not be shown wrong.
//
// If the session can be played from step 0, and the builds then agree as far as the window, the
// patch must depart in the same step. Otherwise a new room is handed over half way through steps in
// which the builds agree. If it then departs, so may any hand-over: a new field may mirror older
// state, as a cached total does. That vouches only for the guesses that the new room needs too.
// `handed_over` has the original build and the first values.
std::optional<Doubt> rehearse_hand_over(Recording& recording, const Snapshot& handed_over,
                                        const Trial& trial, const std::set<std::string>& guesses,
                                        std::optional<Step> departs);

}  // namespace tickrec::rerun
