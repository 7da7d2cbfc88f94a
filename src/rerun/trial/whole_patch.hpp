#pragma once

#include "rerun/trial/report.hpp"
#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

// Compares a patch with the original so that all of it runs (rule 16). It takes the world over at
// the first step if that leaves no doubt. Otherwise it is replayed from step 0 if that is in reach,
// and if not the report is inconclusive.
Report run_whole_patch(Recording& recording, const Trial& trial, StageTimes& stage_times);

// For a comparison that is itself the answer. "No difference" is not said while earlier steps are
// untried, unless the user or an export has chosen where the patch takes over.
void doubt_untried_steps(Recording& recording, const Trial& trial, Report& report);

}  // namespace tickrec::rerun
