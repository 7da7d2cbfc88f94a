#pragma once

#include "rerun/trial/patched_pair.hpp"

namespace tickrec::rerun {

// Plays the intervals between checkpoints side by side. Each ends in the world from which the next
// began, so up to the step that this gives, the graft does as the live room did (rule 21).
// The library of `grafted` must suit the recorded worlds as they are. Throws Unrecorded.
Step last_step_like_live_room(const Occasion& occasion, StepRange steps, const Snapshot& grafted,
                              const PatchedStep& on_step = {});

}  // namespace tickrec::rerun
