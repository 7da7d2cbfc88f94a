// A proof's other plays start from the patch's world shortly before the bug. A worker can graft the
// patch there by itself. But if the patch has played long to get there, its world is sent along.
#pragma once

#include "rerun/trial/patch_method.hpp"
#include "rerun/trial/play_task.pb.h"

namespace tickrec::rerun {

// Of the world that `start` has made by `step`. Never if that is not all of its state.
bool is_worth_sending(const PatchedStart& start, Step step, const format::SessionInfo& session);

// A PlayRequest with nothing but that world. Empty if its build does not open a room again.
Bytes pack_world(Recording& recording, const Trial& trial, const Snapshot& patched,
                 const PlayerOptions& patch_player);

// Both builds at the occasion's step. The original's log begins with `first_logged`. Nothing unless
// the world comes out with its hash.
std::optional<PatchedStart> start_in_sent_world(const Occasion& occasion, const PatchedWorld& sent,
                                                Step first_logged);

}  // namespace tickrec::rerun
