// Loading any other text leaves Lua with other addresses and another pace of its collector, which
// show in a table whose keys are objects or are weak. So the own room of a patch that only edits
// scripts may part from the original, though the edit is harmless.
#pragma once

#include "rerun/trial/patch_run.hpp"

namespace tickrec::rerun {

// The report that is to bear out `window`, which has no difference. It is that of the patch's own
// room, or else of a swap in step 0, if that gives what the own room has but for addresses.
// `window` is then told what was not compared. The trial's steps begin at step 0.
Report confirm_script_edit(Recording& recording, const Trial& whole, Report& window);

}  // namespace tickrec::rerun
