#include "rerun/trial/cause.hpp"

#include "rerun/trial/patch_run.hpp"
#include "rerun/trial/patched_pair.hpp"

namespace tickrec::rerun {
namespace {

// A patch that changes every step would first change the failing one, if that came at once. So it
// is tried on this many before, as far as they are kept.
constexpr uint64_t kStepsOfAgreement = 10;
// Long enough for a cause to show, and too short for a change of balance to build up.
constexpr uint64_t kLateSeconds = 2;
// A failure that comes this much later has only been put off.
constexpr uint64_t kStepsPutOff = 10;

Trial quietly(Trial trial, StepRange steps) {
  trial.steps = steps;
  trial.first_step_is_chosen = true;
  trial.prove = false;
  trial.cache.clear();
  trial.player = trial.player.silent();
  return trial;
}

// Nothing if that play tells nothing of the failure.
std::optional<Report> take_over_at(Recording& recording, const Trial& trial, Step start,
                                   Step failure, StageTimes& stage_times) {
  if (start == Step(0) || start >= failure) return std::nullopt;
  const StepRange steps{start, std::min(trial.steps.last, failure + kStepsPutOff)};
  Trial late = quietly(trial, steps);
  late.player.afresh = true;  // It has passed with its past already. This only tests its luck.
  late.may_play_from_step_0 = false;
  Report report = run_patch(recording, late, stage_times).report;
  if (!report.patched || report.is_void() || report.cut_short ||
      report.original.first_failure() != failure)
    return std::nullopt;
  return report;
}

std::optional<bool> passes_from(Recording& recording, const Trial& trial, Step start, Step failure,
                                StageTimes& stage_times) {
  const std::optional<Report> report = take_over_at(recording, trial, start, failure, stage_times);
  return report ? std::optional(!report->patched->first_failure()) : std::nullopt;
}

// Whether the failure is back if the patch plays from `start`, but leaves step `missed` to the
// original's code. Only a graft can hand its world back.
bool fails_without(Recording& recording, const Trial& trial, Step start, Step missed, Step failure,
                   StageTimes& stage_times) {
  Trial late = quietly(trial, {start, failure});
  late.may_play_from_step_0 = false;
  PatchRun run = run_patch(recording, late, stage_times);
  if (!run.start || !run.start->has_recorded_world() || run.start->has_side_memory) return false;
  PatchedStart& mixed = *run.start;
  const Snapshot patch = mixed.patched;
  const auto play = [&](Step last, const Snapshot& next_build) {
    Replay replay(recording.session(), mixed.patched, {mixed.patched.step, failure},
                  {.player = run.patch_player, .watch = true, .verify = false});
    while (replay.step() < last) replay.advance();
    mixed.patched = replay.snapshot();
    mixed.patched.library = next_build.library;
    mixed.patched.program = next_build.program;
  };
  try {
    play(missed - 1, mixed.original);
    play(missed, patch);
  } catch (const Stopped&) {
    return false;
  } catch (const Unrecorded&) {
    return false;
  }
  late.steps.first = missed;
  mixed.original = recorded_at(recording, late.steps, late);
  const Report report = play_patch_alone(recording, late, mixed, run.patch_player);
  return !report.patched->stop && report.patched->first_failure() == failure;
}

// A fix may first meet harmless instances of its bug. Then one later change is needed, whatever the
// others do. That is not so of a patch that gets past the failure since each change moves the dice.
bool needs_one_change(Recording& recording, const Trial& trial, Step start, Step failure,
                      StageTimes& stage_times) {
  Step passes = start, fails = failure;  // If it takes over there.
  while (fails - passes > 1) {
    const Step middle = passes + (fails - passes) / 2;
    const std::optional<bool> has_passed =
        passes_from(recording, trial, middle, failure, stage_times);
    if (!has_passed) return false;
    (*has_passed ? passes : fails) = middle;
  }
  return fails_without(recording, trial, start, fails, failure, stage_times);
}

}  // namespace

Mending mending_from(Recording& recording, const Trial& trial, Step start, Step failure,
                     StageTimes& stage_times) {
  const std::optional<Report> report = take_over_at(recording, trial, start, failure, stage_times);
  if (!report) return Mending::kUnknown;
  if (report->patched->first_failure()) return Mending::kNone;
  if (report->first_departure() == failure) return Mending::kDirect;
  const bool is_of_the_cause = acts_on_the_cause(recording, trial, *report, failure, stage_times) ||
                               needs_one_change(recording, trial, start, failure, stage_times);
  return is_of_the_cause ? Mending::kOfTheCause : Mending::kMaybeLuck;
}

bool first_changes_the_failure(Recording& recording, const Trial& trial, const Report& report,
                               Step failure, StageTimes& stage_times) {
  // Rule 48: state that was not compared may have steered play.
  if (report.first_departure() != failure || report.loaded) return false;
  if (failure - report.steps.first > kStepsOfAgreement) return true;
  Trial earlier =
      quietly(trial, recording.runnable_end_of({failure - (kStepsOfAgreement + 1), failure}));
  earlier.check.reset();
  if (earlier.steps.count() <= 2) return false;  // It would agree in no step that it played.
  const Report compared = run_patch(recording, earlier, stage_times).report;
  return !compared.doubt && compared.first_departure() == failure;
}

bool acts_on_the_cause(Recording& recording, const Trial& trial, const Report& report, Step failure,
                       StageTimes& stage_times) {
  const std::optional<Step> change = report.first_departure();
  if (!change) return false;
  const Step late = failure - kLateSeconds * recording.session().steps_per_second();
  return *change > late || passes_from(recording, trial, late, failure, stage_times) == true ||
         passes_from(recording, trial, *change, failure, stage_times) == false;
}

}  // namespace tickrec::rerun
