#pragma once

#include "rerun/trial/patch_method.hpp"

namespace tickrec::rerun {

// Told of each step of a patch, up to its first difference.
using PatchedStep = std::function<void(Replay& patched)>;

// Plays a patch from `start` to the trial's last step, and reports where it first departs from the
// original. The original is played only from where the live room's log cannot stand in for it.
// The trial's steps may begin before the start, if the builds are known to agree in those.
// Throws PastLiveRoomsDeath.
Report play_pair(Recording& recording, const Trial& trial, const PatchedStart& start,
                 const PlayerOptions& patch_player, const PatchedStep& on_step = {});
// For a report of a graft whose values may never be compared. A wrong path is an error even so.
std::vector<std::string> ignored_parts(const Trial& trial, const PatchedStart& start);
// As play_pair(), without the original. It compares nothing, so its report is never a pass (rule
// 47).
Report play_patch_alone(Recording& recording, const Trial& trial, const PatchedStart& start,
                        const PlayerOptions& patch_player);

}  // namespace tickrec::rerun
