// A check may fail more than once, and for more than one reason. The mark is of one of those.
#pragma once

#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

// Where the original fails the trial's check in its steps. Each range is one failure.
std::vector<StepRange> failures_of_original(Recording& recording, const Trial& trial,
                                            StageTimes& stage_times);

// The place of the last of them that began by the marked step, or else of the first. With no mark,
// of the last. There must be one.
size_t marked_failure(const Recording& recording, const std::vector<StepRange>& failures);

}  // namespace tickrec::rerun
