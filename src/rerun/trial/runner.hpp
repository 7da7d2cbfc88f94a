#pragma once

#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

// One build in a trial, and its check. It has a replay for as long as it runs.
struct Runner {
  explicit Runner(const Trial& trial);

  // If the build stops, that is noted and the replay ends. Throws Unrecorded.
  void advance();
  // Shows this step to the check, unless that starts later.
  void look();
  Side side() const;
  // Whether it has taken an input in that step, its latest, which it had not decoded itself.
  bool has_taken_undecoded_in(Step step) const;

  const Trial& trial;
  std::optional<Check> check;
  std::optional<Replay> replay;
  std::optional<Stop> stop;
  std::optional<ServerExit> exit;
  std::set<uint32_t> busy_threads;
  std::optional<Step> last_ask_for_input;
};

// As Runner::advance(), for the recorded build. If it stops where the live room did not, it has
// diverged. Throws kUnavailable if it has only been too slow.
void advance_original(Runner& original, Recording& recording);
// The step of the trial in which the live room was stuck. The hash of one that it came out of would
// hide that the original hangs there.
std::optional<Step> stalled_step(Recording& recording, const Trial& trial);

// One that has nothing to say yet.
Report blank_report(const Recording& recording, StepRange steps);
// For a step that a build has played as the live room did, as far as its log can show.
void note_live_step(const StepRecord& live, Report& report);

}  // namespace tickrec::rerun
