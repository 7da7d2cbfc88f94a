#pragma once

#include <deque>

#include "base/step_record.hpp"

namespace tickrec::rerun {

// Another way in which the same players could have played, for `steps` steps from the first of
// `recorded`, whose own actions are left as they are. Each `number` gives another, and always the
// same one.
//
// Every client's inputs are its own, taken from a little or a lot earlier or later. All other
// actions keep their order and move by a few seconds. So no client acts before it joins or after it
// leaves, and each one's sequence numbers count up.
std::deque<StepRecord> nudge(const std::deque<StepRecord>& recorded, uint64_t steps,
                             uint64_t number);

}  // namespace tickrec::rerun
