#include "rerun/trial/trial.hpp"

#include "base/text.hpp"
#include "rerun/trial/divergence.hpp"
#include "rerun/trial/proof.hpp"
#include "rerun/trial/trial_run.hpp"
#include "rerun/trial/whole_patch.hpp"

namespace tickrec::rerun {
namespace {

// Unasked. The reference room replays this in about half a minute.
constexpr uint64_t kLongestReplaySeconds = 20 * 60;

// A patch takes the world over after the first step, so of a lone step it would play nothing.
Trial from_the_step_before(Recording& recording, Trial trial) {
  const Step step = trial.steps.last;
  trial.steps = recording.runnable_end_of({step - 1, step});
  if (trial.steps.first != step) return trial;
  fail(Cause::kRefused, "a patch cannot play step {}: the step before it is not kept", step);
}

// The patch might fail in steps that it would have played with every recorder up.
void doubt_missed_steps(const Recording& recording, const Trial& trial, Report& report) {
  if (!report.proof || report.proof->verdict != Verdict::kProved || trial.first_step_is_chosen ||
      !recording.has_missed_steps())
    return;
  report.proof = {
      Verdict::kInconclusive,
      "the patch passes so far, but a recorder that may have earlier steps cannot be heard.",
      fmt::format("Try again when `tickrec status` shows it up. With --from {} the verdict is on "
                  "the later steps alone.",
                  trial.steps.first)};
}

// The checkpoint's own hash shows only that it was restored.
void doubt_unhashed_steps(Report& report) {
  if (report.patched || report.original.stop || report.unverified.ranges().empty() ||
      report.last_matched > report.checkpoint_step)
    return;
  report.doubt = {fmt::format("{} re-ran, but the live room hashed no step that was played, so "
                              "nothing shows that they had its world.",
                              report.steps),
                  "Take in hashed steps with --from or --to."};
}

}  // namespace

Report run_trial(Recording& recording, const Trial& trial) {
  if (trial.patched && trial.steps.first == trial.steps.last && trial.steps.first != Step(0))
    return run_trial(recording, from_the_step_before(recording, trial));
  StageTimes stage_times = trial.stage_times.value_or(StageTimes());
  stage_times.end("locate");
  const auto run = !trial.patched ? run_steps : trial.prove ? run_proof : run_whole_patch;
  Report report = despite_interruptions([&] { return run(recording, trial, stage_times); });
  if (report.verdict() == Verdict::kDiverged) explain_divergence(recording, trial.player, report);
  if (!trial.prove && !trial.shown) doubt_untried_steps(recording, trial, report);
  doubt_missed_steps(recording, trial, report);
  doubt_unhashed_steps(report);
  stage_times.end("finish");
  report.stage_times = stage_times;
  return report;
}

bool can_replay_from_step_0(Recording& recording, Step last) {
  return last <= Step(kLongestReplaySeconds * recording.session().steps_per_second()) &&
         recording.reaches({Step(0), last});
}

PatchedStart vouch_for_patch(Recording& recording, Trial trial) {
  const Step first = trial.steps.first;
  if (!trial.patched || first == Step(0)) return {first};
  trial.shown = true;
  trial.prove = trial.finish_original = false;
  trial.player = trial.player.silent();
  if (trial.steps.count() == 1 && recording.reaches({first, first + 1})) ++trial.steps.last;
  const Report report = run_trial(recording, trial);
  // A world that the patch made is its own, whether or not it can be compared.
  if (report.from_step_0) return {Step(0), hand_over_lines(report)};
  return {first, hand_over_lines(report), report.doubt};
}

void take_over_to_show(Replay& patched, Replay& original, const Trial& trial) {
  const types::HandOver::Outcome outcome = patched.take_over(original);
  if (outcome.doubts.empty() && (outcome.new_state.empty() || trial.player.afresh)) return;
  fail(Cause::kRefused, "the patch cannot take over the world of step {}: {}. Try another step",
       original.step(),
       outcome.doubts.empty() ? printable(*outcome.new_state.begin()) + " is new"
                              : outcome.doubts.front());
}

}  // namespace tickrec::rerun
