#pragma once

#include "rerun/trial/patch_run.hpp"

namespace tickrec::rerun {

// Where a patch takes over so that `steps` can be looked at: at the chosen `from`, or else at the
// window's start. For earlier steps it is step 0, where a verdict on them starts, or the earliest
// that is kept. Throws kRefused if the patch would then have played none of them.
Step patch_start(Recording& recording, const StepChoice& choice, StepRange steps);

// The build whose world someone looks at: a trial's patch, or else the recorded one.
class ShownBuild {
 public:
  // A patch takes over at the trial's first step. Throws kRefused if it cannot. `recording` must
  // outlive this.
  ShownBuild(Recording& recording, Trial trial);

  bool is_patched() const { return patch_.has_value(); }
  // A watched replay at `steps.first`. A patch's steps must be among the trial's.
  std::unique_ptr<Replay> replay(StepRange steps, const ReplayOptions& options);
  // The same, from a snapshot that such a replay gave.
  std::unique_ptr<Replay> replay_from(Snapshot snapshot, StepRange steps);

 private:
  Recording& recording_;
  Trial trial_;
  std::optional<PatchRun> patch_;
};

}  // namespace tickrec::rerun
