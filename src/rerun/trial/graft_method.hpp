#pragma once

#include <future>

#include "rerun/trial/patch_method.hpp"

namespace tickrec::rerun {

// Step 0 of the session, as that build makes it. Nothing if it cannot.
std::future<std::optional<Snapshot>> open_room(const SharedBytes& library, Recording& recording,
                                               const PlayerOptions& player);

// A PatchMethod. The patch's code plays on from the recorded world, which stays as it is.
std::optional<PatchedStart> start_by_graft(Occasion& occasion);

// The same from `base`, which is some build's world at the trial's first step.
std::optional<PatchedStart> graft_onto(const Snapshot& base, Occasion& occasion);

}  // namespace tickrec::rerun
