#include "rerun/trial/whole_patch.hpp"

#include "rerun/trial/trial_run.hpp"

namespace tickrec::rerun {
namespace {

Report run_from_step_0(Recording& recording, Trial trial, const Doubt& why,
                       StageTimes& stage_times) {
  trial.steps.first = Step(0);
  Report report = run_steps(recording, trial, stage_times);
  report.from_step_0 = why.reason;
  return report;
}

// In a world of its own the patch may have read that earlier, when the live room did.
Report unless_it_plays_on_from_step_0(Recording& recording, const Trial& trial, Report cut,
                                      StageTimes& stage_times) {
  if (!can_replay_from_step_0(recording, trial.steps.last)) return cut;
  Report whole = run_from_step_0(recording, trial, cut.cut_short->why, stage_times);
  return whole.verdict() == Verdict::kInconclusive || whole.cut_short ? cut : whole;
}

}  // namespace

Report run_whole_patch(Recording& recording, const Trial& trial, StageTimes& stage_times) {
  Report handed_over = run_steps(recording, trial, stage_times);
  if (trial.steps.first == Step(0)) return handed_over;
  if (handed_over.verdict() == Verdict::kDiffers && handed_over.cut_short)
    return unless_it_plays_on_from_step_0(recording, trial, std::move(handed_over), stage_times);
  if (handed_over.verdict() != Verdict::kInconclusive) return handed_over;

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
  return run_from_step_0(recording, trial, doubt, stage_times);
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
