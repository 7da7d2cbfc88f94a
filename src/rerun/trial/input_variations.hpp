#pragma once

#include "rerun/trial/own_stays.hpp"

namespace tickrec::rerun {

// Another way in which the same players could have played, for `steps` steps from the first of
// `recorded`, whose own actions are left as they are. Each `number` gives another, and always the
// same one.
//
// Every client's inputs are its own, taken from a little or a lot earlier or later. All other
// actions move by a few seconds, and keep their order; but a client's actions of the game's own
// kinds may pass another's. So no client gives an input before it joins or after it leaves, and
// each one's sequence numbers count up. An action that came after its client's input in one step
// comes after the inputs of its new step, and any other before them.
std::deque<StepRecord> nudge(const std::deque<StepRecord>& recorded, uint64_t steps,
                             uint64_t number);

// The recorded actions just as they were, after `steps_late` steps with none. Then the inputs go
// on.
std::deque<StepRecord> delay(const std::deque<StepRecord>& recorded, uint64_t steps,
                             uint64_t steps_late);

// The same steps with short pauses among them, in which nobody acts. So the actions come later and
// later, and the last are left out. Each `number` gives other pauses, in up to a step of four.
std::deque<StepRecord> with_pauses(const std::deque<StepRecord>& records, uint64_t number);

// The same records, with step numbers and a clock that are `steps` ahead.
std::deque<StepRecord> leap(std::deque<StepRecord> records, uint64_t steps,
                            uint32_t steps_per_second);

// The recorded actions as far as the first of that client and kind, and then only that again, so
// many steps later. Empty if there is none.
std::deque<StepRecord> stutter(const std::deque<StepRecord>& recorded, const Action& like,
                               uint64_t steps_later);

void note_joins(const StepRecord& record, Joins& joins);

// What a long play takes the game's own kinds for. Of any others it guesses.
struct Meanings {
  std::set<uint16_t> repeated_kinds;  // No way to leave.
  OwnStays stays;
};

// A long play of `steps` steps, in which all of `recorded` comes round again and again, nudged anew
// in each lap. A client that has left comes back for the next lap, if its join is in `recorded` or
// among the `earlier` ones. If not, it leaves only in the last lap.
std::deque<StepRecord> nudge_in_laps(const std::deque<StepRecord>& recorded, const Joins& earlier,
                                     uint64_t steps, uint64_t number,
                                     const Meanings& meanings = {});

// The kinds of the game's own that a play guesses to be some client's way to leave.
std::set<uint16_t> guessed_leave_kinds(const std::deque<StepRecord>& recorded);

// The recorded actions, but for those of these kinds that are guessed to be leaves.
std::deque<StepRecord> without_leaves(const std::deque<StepRecord>& recorded,
                                      const std::set<uint16_t>& kinds);

// The kinds of the game's own that clients have in that step.
std::set<uint16_t> own_kinds_in(const StepRecord& record);

}  // namespace tickrec::rerun
