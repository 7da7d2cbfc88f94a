#pragma once

#include <filesystem>
#include <functional>

#include "rerun/files/given_files.hpp"
#include "rerun/intervals/interval_job.hpp"
#include "rerun/source/recording.hpp"
#include "rerun/trial/report.hpp"

namespace tickrec::rerun {

struct PlacedFiles;
struct ShareWorkers;

// Told of each step that is reached. It may throw, to end the re-run.
using Progress = std::function<void(Step reached, StepRange steps)>;

// The recorded build at a trial's first step.
struct RecordedStart {
  Snapshot snapshot;
  Step checkpoint_step;
};

// What to find out about some steps.
struct Trial {
  StepRange steps;
  std::optional<SharedBytes> patched;  // A library to compare with the original.
  // Its changed files, or null. With any, an empty `patched` stands for the recorded library.
  std::shared_ptr<const GivenFiles> files;
  std::shared_ptr<const PlacedFiles> placed_files;  // See with_files_placed().
  std::optional<CheckSource> check;
  Step first_checked;                      // With a patch, the check sees no step before it.
  std::vector<std::string> ignored_paths;  // Left out when values are compared.
  bool prove = false;                      // Judges whether the patch fixes the bug.
  bool first_step_is_chosen = false;       // By the user, so that a proof keeps to it.
  unsigned jobs = 1;                       // How many plays may run at once.
  bool stop_at_failed_check = false;
  bool finish_original = true;       // If not, it ends at the first difference.
  bool stop_at_difference = false;   // The patch too, though it might yet crash.
  bool stop_at_doubt = false;        // Both end at a step that may differ.
  bool may_play_from_step_0 = true;  // If the patch cannot use the recorded world.
  bool confirms = false;             // What rests on a take-over alone: see confirmation.hpp.
  bool shown = false;              // Someone will look at the patched world, and wants no verdict.
  bool has_passed_window = false;  // So the patch's set-up has been tried already.
  bool list_hashes = false;
  bool hash_from_scratch = false;
  bool follows_another = false;  // That play has read the stored bytes, if any had to.
  PlayerOptions player;
  Progress progress;
  std::function<void(const std::string&)> announce;  // Told why a long wait begins, in sentences.
  std::function<void(const Report&)> on_window;      // Told of a proof's first play, at once.
  // Without a patch, told of each step that the check has seen. The steps may start over.
  std::function<void(const StepRecord&, Check&)> on_checked;
  // The same for each step that the report has, with or without a check.
  std::function<void(const Report& so_far, Step)> on_played;
  std::vector<Step> joints;  // As in ReplayOptions.
  // Kept by a caller that tries many patches on the same steps, with the same check. Or null.
  std::shared_ptr<const RecordedStart> recorded_start;
  // For a patch's intervals, and for a proof's other plays. Either may be null.
  std::shared_ptr<const IntervalWorkers> workers;
  std::shared_ptr<const ShareWorkers> share_workers;
  std::filesystem::path cache;  // A folder for the worlds that patches make on their way, or empty.
  std::optional<StageTimes> stage_times;  // If the report is to count time from before the trial.
};

// Re-runs the steps with the recorded build and compares each with the live room's. A patched build
// plays them too, from the world of the first (rule 21). A lone step is played from the one before.
// Throws if the steps cannot be re-run. What a game does is reported instead.
Report run_trial(Recording& recording, const Trial& trial);

// As Replay::catch_up(), and tells the trial's progress.
void catch_up(Replay& replay, const Trial& trial);

}  // namespace tickrec::rerun
