#include "rerun/trial/trial.hpp"

#include "base/cut_readings.hpp"
#include "rerun/trial/changed_files.hpp"
#include "rerun/trial/confirmation.hpp"
#include "rerun/trial/divergence.hpp"
#include "rerun/trial/patch_run.hpp"
#include "rerun/trial/plain_run.hpp"
#include "rerun/trial/proof.hpp"
#include "rerun/trial/runner.hpp"

namespace tickrec::rerun {
namespace {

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
  report.doubt = {Doubt::Kind::kUnhashed,
                  fmt::format("{} re-ran, but the live room hashed no step that was played, so "
                              "nothing shows that they had its world.",
                              report.steps),
                  "Take in hashed steps with --from or --to."};
}

void doubt_unreached_failure(const Recording& recording, Report& report) {
  const format::MarkInfo* const mark = recording.mark();
  if (mark == nullptr || mark->unreached_step() <= report.steps.last.number() ||
      report.steps.last < Step(mark->step()))
    return;
  const Verdict verdict = report.verdict();
  if ((verdict != Verdict::kIdentical && verdict != Verdict::kEquivalent) ||
      (report.patched ? *report.patched : report.original).first_failure())
    return;
  report.doubt = {Doubt::Kind::kUnhashed,
                  fmt::format("{} re-ran, but the room failed in step {}, which lies beyond a gap "
                              "in its log.",
                              report.steps, mark->unreached_step()),
                  fmt::format("For a verdict on the earlier steps alone, use --to {}.",
                              Step(mark->step()) - 1)};
}

// A hang's record is made while its step runs. If the step was slow to reach the record's end in
// the re-run too, the room need not have been held up: it had only not yet read any further.
bool may_have_gone_on(const Recording& recording, const PastLiveRoomsDeath& past) {
  constexpr std::chrono::seconds kSlowStep{1};
  const format::MarkInfo* const mark = recording.mark();
  return mark != nullptr && (mark->origin() == format::MarkInfo::HANG || mark->was_a_hang()) &&
         past.time_in_step() >= kSlowStep;
}

Report run_steps(Recording& recording, const Trial& trial, StageTimes& stage_times) {
  try {
    if (!trial.patched) return run_plain(recording, trial, stage_times);
    if (trial.prove) return run_proof(recording, trial, stage_times);
    return confirm(recording, trial, run_patch(recording, trial, stage_times, Sequel::kConfirm),
                   stage_times);
  } catch (const PastLiveRoomsDeath& past) {
    if (trial.steps.count() == 1) throw;
    Trial finished = trial;
    finished.steps.last = trial.steps.last - 1;
    Report report = run_steps(recording, finished, stage_times);
    const StepRecord* const last = recording.unfinished_step_after(finished.steps.last);
    report.outlived_live_room =
        (last == nullptr || !is_cut_short(last->readings)) && !may_have_gone_on(recording, past);
    if (!report.outlived_live_room && !report.doubt) {
      report.doubt = {Doubt::Kind::kUnhashed,
                      fmt::format("step {} cannot be played to its failure, since its record ends "
                                  "before all that the step read.",
                                  trial.steps.last),
                      fmt::format("Leave that step out with --to {}.", finished.steps.last)};
    }
    return report;
  }
}

Report run_with_enough_time(Recording& recording, Trial trial, StageTimes& stage_times) {
  trial.player.stalled_step = stalled_step(recording, trial);
  for (;;) {
    try {
      return despite_interruptions([&] { return run_steps(recording, trial, stage_times); });
    } catch (const NeedsLongerSteps& slow) {
      trial.player.step_timeout = slow.timeout();
    }
  }
}

}  // namespace

Report run_trial(Recording& recording, const Trial& trial) {
  if (trial.files && !trial.placed_files)
    return run_trial(recording, with_files_placed(recording, trial));
  if (trial.patched && trial.steps.first == trial.steps.last && trial.steps.first != Step(0))
    return run_trial(recording, from_the_step_before(recording, trial));
  StageTimes stage_times = trial.stage_times.value_or(StageTimes());
  stage_times.end("locate");
  Report report = run_with_enough_time(recording, trial, stage_times);
  if (report.verdict() == Verdict::kDiverged) explain_divergence(recording, trial.player, report);
  account_for_files(trial, report);
  doubt_missed_steps(recording, trial, report);
  doubt_unhashed_steps(report);
  doubt_unreached_failure(recording, report);
  stage_times.end("finish");
  report.stage_times = stage_times;
  return report;
}

void catch_up(Replay& replay, const Trial& trial) {
  for (; replay.step() < replay.steps().first; replay.advance()) {
    if (trial.progress) trial.progress(replay.step(), trial.steps);
  }
}

}  // namespace tickrec::rerun
