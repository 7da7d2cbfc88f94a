// Rule 21: what a patch does on the recorded world is confirmed in a room of its own.
#pragma once

#include "rerun/trial/patch_run.hpp"

namespace tickrec::rerun {

// Whether confirm() would play anything.
bool needs_confirming(Recording& recording, const Trial& trial, const PatchedStart& start,
                      const Report& window);

// Tells whoever waits of the window's result.
void announce_confirming(const Trial& trial, const Report& window);

// `window` is of a patch that took the recorded world over. That world may have kept the old code's
// work, and may lack what the patch would have made. So if the patch passes or stops there, it also
// plays the session from step 0: by induction as far as that goes (rule 46), and then in one
// process. The check still sees only the window.
//
// Gives the window's report if that play bears it out, and otherwise that play's. It is
// inconclusive if the play cannot be finished. Nothing is played for a plain difference, if the
// user has asked for less, or if the session's start is gone.
Report confirm(Recording& recording, const Trial& trial, PatchRun window, StageTimes& stage_times);

}  // namespace tickrec::rerun
