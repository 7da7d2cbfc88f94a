#include "rerun/patch/whole_patch.hpp"

#include "rerun/trial_run.hpp"

namespace tickrec::rerun {

Report run_whole_patch(Recording& recording, const Trial& trial, StageTimes& stage_times) {
  Report handed_over = run_steps(recording, trial, stage_times);
  if (handed_over.verdict() != Verdict::kInconclusive || trial.steps.first == Step(0))
    return handed_over;

  Doubt& doubt = *handed_over.doubt;
  if (!can_replay_from_step_0(recording, trial.steps.last)) {
    const std::string way_out =
        recording.reaches({Step(0), trial.steps.last})
            ? "With --from 0 the patch makes a world of its own, and plays the whole session."
            : "The session's start is not in reach, so the patch cannot make a world of its own. "
              "Try it on a mark from a room's first minutes, or take that part out of the patch.";
    doubt.advice = doubt.advice.empty() ? way_out : doubt.advice + " " + way_out;
    return handed_over;
  }
  Trial whole = trial;
  whole.steps.first = Step(0);
  Report report = run_steps(recording, whole, stage_times);
  report.from_step_0 = doubt.reason;
  return report;
}

void doubt_untried_steps(Recording& recording, const Trial& trial, Report& report) {
  if (report.verdict() != Verdict::kIdentical || !report.untried || trial.first_step_is_chosen ||
      trial.player.afresh || recording.is_an_excerpt())
    return;
  const bool is_kept = recording.reaches({Step(0), report.steps.last});
  report.doubt = {
      fmt::format(
          "the patch changes nothing in {}, but it has not played {}, and may change those.",
          report.steps, *report.untried),
      fmt::format("{} With --from {} the verdict is on the later steps alone.",
                  is_kept ? "With --from 0 it plays them too." : "They are not all in reach.",
                  report.steps.first)};
}

}  // namespace tickrec::rerun
