#pragma once

#include "rerun/trial/patch_method.hpp"

namespace tickrec::rerun {

struct PatchRun {
  Report report;
  // From which the patch can be played again. Nothing if no method gave one, or the original
  // diverged.
  std::optional<PatchedStart> start;
  PlayerOptions patch_player;
  bool is_announced = false;  // The user has been told its result, and that it is being confirmed.
};

// What the caller does with a run.
enum class Sequel : uint8_t { kNone, kConfirm };

// Tries the trial's patch by the first method that is safe for it. If that starts at step 0, so do
// the report's steps. Throws PastLiveRoomsDeath.
PatchRun run_patch(Recording& recording, const Trial& trial, StageTimes& stage_times,
                   Sequel sequel = Sequel::kNone);

// The same from a given start, which is known to be safe.
PatchRun run_from(const Occasion& occasion, PatchedStart start);
// Only that play, whose report does not yet say how the patch came by its world.
Report play_window(const Occasion& occasion, const PatchedStart& start);

// Only finds the start, for a patched world that is to be looked at. The report has a doubt if
// there is none, and no verdict otherwise. Throws as a Replay does.
PatchRun start_to_show(Recording& recording, Trial trial);
// A watched replay at the trial's first step: from that start, or of the recorded build if `patch`
// is null. It fills in the player's options.
std::unique_ptr<Replay> replay_to_show(Recording& recording, const Trial& trial,
                                       const PatchRun* patch, ReplayOptions options);

}  // namespace tickrec::rerun
