#pragma once

#include <functional>

#include "rerun/replay/replay.hpp"
#include "rerun/source/recording.hpp"
#include "rerun/trial/report.hpp"

namespace tickrec::rerun {

// Told of each step that is reached. It may throw, to end the re-run.
using Progress = std::function<void(Step reached, StepRange steps)>;

// What to find out about some steps.
struct Trial {
  StepRange steps;
  std::optional<Bytes> patched;  // A library to run beside the original.
  std::optional<CheckSource> check;
  std::vector<std::string> ignored_paths;  // Left out when the builds are compared.
  bool prove = false;                      // Judges whether the patch fixes the bug.
  bool first_step_is_chosen = false;       // By the user, so that a proof keeps to it.
  unsigned jobs = 1;                       // How many of a proof's plays may run at once.
  bool stop_at_failed_check = false;
  bool finish_original = true;  // If not, it ends at the first difference.
  bool shown = false;           // Someone will look at the patched world, at any of the steps.
  bool list_hashes = false;
  bool hash_from_scratch = false;
  PlayerOptions player;
  Progress progress;
  std::function<void(const std::string&)> announce;  // Told why a long wait begins, in sentences.
  std::optional<StageTimes> stage_times;  // If the report is to count time from before the trial.

  // Whether its only question is whether the patch changes anything.
  bool only_compares() const { return !check && !prove && !shown; }
};

// Re-runs the steps with the recorded build and compares each with the live room's. A patched build
// is compared with the original by value, from the first of them or, if it must be, from step 0. A
// lone step is played by both, from the step before it.
// Throws if the steps cannot be re-run. What a game does is reported instead.
Report run_trial(Recording& recording, const Trial& trial);

// Whether the session is kept from its start to `last`, and that is short enough to play unasked.
bool can_replay_from_step_0(Recording& recording, Step last);

// Where a patched build must start, so that its world can be shown at some steps.
struct PatchedStart {
  Step step;                   // The first of them, or step 0.
  std::string notes;           // A report's lines on how it comes by its world.
  std::optional<Doubt> doubt;  // If so, it must not be shown.
};
PatchedStart vouch_for_patch(Recording& recording, Trial trial);
// Throws kRefused if it cannot. The log's last step is vouched for only from the one before it.
void take_over_to_show(Replay& patched, Replay& original, const Trial& trial);

}  // namespace tickrec::rerun
