#pragma once

#include "rerun/trial/report.hpp"
#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

// Re-runs a patch and judges whether it fixes the bug: the report has a `proof`. To fail is to fail
// the check, or to crash as the live room did.
//
// After the first difference the recorded players no longer react to what they see, so a patch can
// miss a bug by luck. It is proved only if it also passes when the steps are played in other ways,
// and either changes nothing before the failing step, or passes many plays that the original fails
// and acts on this failure's cause. It may also cure the bug only at first, so it must pass long
// plays too, and if it has new state the bug must be one that recurs in them.
//
// The world that a patch is handed may be spoilt already. So unless the user chose the first step,
// a patch that is not proved is tried again from as early as possible. It must then also
// pass the play that it failed.
Report run_proof(Recording& recording, const Trial& trial, StageTimes& stage_times);

// The step from which to look for a cause that lies before these steps.
Step earliest_start(Recording& recording, StepRange steps);

}  // namespace tickrec::rerun
