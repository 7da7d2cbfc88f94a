// Two PatchMethods, for a patch that the recorded world does not suit.
#pragma once

#include "rerun/trial/patch_method.hpp"

namespace tickrec::rerun {

// The patch opens the room, and plays against the logged messages. If it reaches the trial's first
// step with those and with the recorded values, it starts there, and that world is cached. If not,
// both builds start at step 0, to find where they part. Nothing if the session's start is gone.
std::optional<PatchedStart> start_from_step_0(Occasion& occasion);

// The same start, if this very build has cached it.
std::optional<PatchedStart> start_in_cached_world(Occasion& occasion);

}  // namespace tickrec::rerun
