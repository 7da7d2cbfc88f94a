// A proof's other plays start from the patch's world shortly before the bug. A worker can graft the
// patch there by itself. But if the patch has played long to get there, its world is sent along.
#pragma once

#include "rerun/trial/patch_method.hpp"
#include "rerun/trial/play_task.pb.h"

namespace tickrec::rerun {

// `patched` is what `start` has become by the plays' first step. There is no stone if a worker can
// soon make that world itself, if it is not all of the patch's state, or if its build does not open
// a room again.
PatchedWorld world_for_workers(Recording& recording, const Trial& trial, const PatchedStart& start,
                               const Snapshot& patched, const PlayerOptions& patch_player);

// Both builds at the occasion's step. The original's log begins with `first_logged`. Nothing unless
// the world comes out with its hash. With no stone, the patch can only open rooms.
std::optional<PatchedStart> start_in_sent_world(const Occasion& occasion, const PatchedWorld& sent,
                                                Step first_logged);

}  // namespace tickrec::rerun
