#pragma once

#include "rerun/process/player.hpp"
#include "rerun/source/recording.hpp"
#include "rerun/trial/report.hpp"

namespace tickrec::rerun {

// Adds what more re-runs can tell to a report whose original build diverged: the exact step, if it
// was among those that were not hashed while catching up, and the fields that differ from the next
// live checkpoint. What cannot be found out is left out.
void explain_divergence(Recording& recording, const PlayerOptions& player, Report& report);

}  // namespace tickrec::rerun
