#pragma once

#include "protocol/worker.pb.h"
#include "rerun/remote/trial_request.pb.h"
#include "rerun/trial/trial.hpp"

// The segments of a re-run with no patch and no check: what a worker says of each, and the report
// that they add up to.
namespace tickrec::rerun {

using schedule::PlayWatcher;

// Tells of each segment as its last step is reached. Its evidence is a TrialResult with a `piece`.
class SegmentTeller {
 public:
  // It hooks itself into `trial`, whose `joints` end its segments. Without `tells_last`, the
  // segment after the last of those is left to the trial's own report.
  SegmentTeller(Trial& trial, PlayWatcher watcher, StageTimes times, bool tells_last);
  SegmentTeller(const SegmentTeller&) = delete;

  // The last segment may end in the step that the live room died in, which is never reached.
  void note_end(const Report& report);

 private:
  void note_step(const Report& so_far, Step step);
  void tell(const Report& so_far);

  const PlayWatcher watcher_;
  StageTimes times_;
  std::vector<Step> bounds_;  // The first step, and the last of each segment that it tells of.
  size_t told_ = 0;
  bool has_restored_ = false;
  bool has_caught_up_ = false;
};

// From `first` on, of a report that lists its hashes.
PlayedPiece as_piece(const Report& report, Step first);

// Adds the piece that was played for `steps` to `whole`, which has those before it. Returns false
// unless it played every step, and began with the hash that the one before ended with (rule 33).
bool join_piece(Report& whole, StepRange steps, const PlayedPiece& piece);

}  // namespace tickrec::rerun
