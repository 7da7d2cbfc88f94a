#pragma once

#include <functional>

#include "rerun/recording.hpp"
#include "rerun/replay.hpp"
#include "rerun/report.hpp"

namespace tickrec::rerun {

// Told of each step that is reached. It may throw, to end the re-run.
using Progress = std::function<void(Step reached, StepRange steps)>;

// What to find out about some steps.
struct Trial {
  StepRange steps;
  std::optional<Bytes> patched;  // A library to run beside the original.
  std::optional<CheckSource> check;
  bool stop_at_failed_check = false;
  bool finish_original = true;  // If not, it ends at the first difference.
  bool shown = false;           // Someone will look at the patched world, at any of the steps.
  bool list_hashes = false;
  bool hash_from_scratch = false;
  PlayerOptions player;
  Progress progress;
  std::optional<Laps> laps;  // If the report is to count time from before the trial.
};

// Re-runs the steps with the recorded build and compares each with the live room's. A patched build
// takes the world over at the first of them, and is compared with the original by value. A lone
// step is played by both, from the step before it.
// Throws if the steps cannot be re-run. What a game does is reported instead.
Report run_trial(Recording& recording, const Trial& trial);

// For whoever is about to show the patched build's world at these steps. Throws kRefused if its
// hand-over is in doubt, and otherwise returns a report's lines on what that leaves open.
std::string vouch_for_patch(Recording& recording, Trial trial);

}  // namespace tickrec::rerun
