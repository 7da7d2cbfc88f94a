#pragma once

#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

// Plays the trial's steps once, exactly as they are given. Any doubt about a patch is in the
// report.
Report run_steps(Recording& recording, const Trial& trial, StageTimes& stage_times);

}  // namespace tickrec::rerun
