#include "rerun/trial/cause.hpp"

#include "rerun/trial/patch_run.hpp"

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

}  // namespace

Mending mending_from(Recording& recording, const Trial& trial, Step start, Step failure,
                     StageTimes& stage_times) {
  const std::optional<Report> report = take_over_at(recording, trial, start, failure, stage_times);
  if (!report) return Mending::kUnknown;
  if (report->patched->first_failure()) return Mending::kNone;
  if (report->first_departure() == failure) return Mending::kDirect;
  return acts_on_the_cause(recording, trial, *report, failure, stage_times) ? Mending::kOfTheCause
                                                                            : Mending::kMaybeLuck;
}

bool first_changes_the_failure(Recording& recording, const Trial& trial, const Report& report,
                               Step failure, StageTimes& stage_times) {
  if (report.first_departure() != failure) return false;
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
