#pragma once

#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

// Plays the trial's steps with the recorded build alone. Throws PastLiveRoomsDeath.
Report run_plain(Recording& recording, const Trial& trial, StageTimes& stage_times);

}  // namespace tickrec::rerun
