#include "rerun/patch/proof.hpp"

#include "rerun/patch/luck.hpp"
#include "rerun/patch/whole_patch.hpp"

namespace tickrec::rerun {
namespace {

using Outcome = CheckResult::Outcome;
using enum Verdict;

// A patch that changes every step would first change the failing one, if that came at once. So it
// is tried on this many before, as far as they are kept.
constexpr uint64_t kStepsOfAgreement = 10;
constexpr const char* kFailsAgain = "the check still fails on the patch.";

struct Attempt {
  Report report;
  bool patch_failed = false;  // On the recorded inputs or on others.

  Verdict verdict() const { return report.proof.value().verdict; }
};

std::optional<Step> first_failure(const Side& side) {
  if (side.check && side.check->first_failure) return side.check->first_failure;
  return side.stop ? std::optional(side.stop->step) : std::nullopt;
}

Step earliest_start(Recording& recording, StepRange steps) {
  if (can_replay_from_step_0(recording, steps.last)) return Step(0);
  return recording.with_lead_up(steps).first;
}

Proof judge_failed_check(Recording& recording, const Report& report) {
  const Step first = report.steps.first;
  const Step failure = *report.patched->check->first_failure;
  const bool has_changed = report.first_difference && report.first_difference->step <= failure;
  if (first == Step(0) || has_changed) return {kStillFails, kFailsAgain};

  const Step earliest = earliest_start(recording, report.steps);
  const std::string advice =
      earliest >= first
          ? "No earlier step is kept."
          : fmt::format("Start earlier with --from {}; `tickrec find` shows when it first fails.",
                        earliest);
  if (failure == first) {
    return {
        kAlreadyBroken,
        fmt::format("the state is already broken at step {}, where the patch takes over.", first),
        advice};
  }
  return {kStillFails,
          fmt::format("the check still fails on the patch. It has changed nothing by then, so the "
                      "state may already be broken at step {}, where it takes over.",
                      first),
          advice};
}

// Nothing if the original fails and the patch passes.
std::optional<Proof> judge_recorded_inputs(Recording& recording, const Report& report) {
  if (report.verdict() == kDiverged)
    return Proof{kDiverged, "this build is not deterministic, so the bug cannot be repeated."};
  if (report.doubt) return Proof{kInconclusive, report.doubt->reason, report.doubt->advice};
  if (report.patched->stop && report.patched->stop->step == Step(0))
    return Proof{kCrashed, "the patched build cannot open a room."};
  if (!first_failure(report.original)) {
    return Proof{kNotReproduced,
                 report.original.check
                     ? "the check does not fail on the original, so it does not describe this bug."
                     : "the original does not crash. Describe the bug with --check."};
  }
  if (report.patched->stop) return Proof{kCrashed, "the patched build does not finish the steps."};
  const std::optional<CheckResult>& check = report.patched->check;
  if (!check || check->outcome() == Outcome::kPassed) return std::nullopt;
  if (check->outcome() == Outcome::kFailed) return judge_failed_check(recording, report);
  return Proof{kNeverExercised, "the check is never exercised on the patch, which is not a pass."};
}

Proof judge_other_plays(const Report& report, const OtherPlays& plays, bool is_direct) {
  if (plays.patch_failure) {
    return {kInconclusive,
            fmt::format("the patch passes on the recorded inputs, but {}. It may only have steered "
                        "play past the bug.",
                        *plays.patch_failure),
            report.original.check
                ? "Fix that case too. If the check holds only for this recording, make it general."
                : "Fix that case too. If it is another crash, describe this one with --check."};
  }
  if (is_direct) {
    return {kProved,
            fmt::format("the patch changes nothing before step {}, in which the original fails. It "
                        "passes there, and in {} other plays.",
                        report.first_difference->step, plays.count)};
  }
  if (plays.exclude_luck()) {
    return {kProved,
            fmt::format("the patch passes where the original fails, and in {} other plays, "
                        "of which the original fails {}, at {} different steps.",
                        plays.count, plays.escapes, plays.escaped_steps)};
  }
  return {
      kInconclusive,
      fmt::format("the patch plays differently from step {}, so it may only have steered play "
                  "past the bug. Of {} other plays the original fails {}, at {} different "
                  "steps, which is too few to exclude luck.",
                  report.first_departure().value_or(report.steps.first), plays.count, plays.escapes,
                  plays.escaped_steps),
      "Change only what is wrong, and give a --check for the cause: one that first fails in the "
      "step that the patch first changes."};
}

bool first_changes_the_failure(Recording& recording, Trial trial, const Report& report,
                               Step failure, Laps& laps) {
  if (report.first_departure() != failure) return false;
  if (failure - report.steps.first > kStepsOfAgreement) return true;
  trial.steps = recording.runnable_end_of({failure - (kStepsOfAgreement + 1), failure});
  trial.first_step_is_chosen = true;
  trial.check.reset();
  if (trial.steps.count() <= 2) return false;  // It would agree in no step that it played.
  const Report earlier = run_whole_patch(recording, trial, laps);
  return !earlier.doubt && earlier.first_departure() == failure;
}

Attempt attempt(Recording& recording, const Trial& trial, Laps& laps) {
  Report report = run_whole_patch(recording, trial, laps);
  report.proof = judge_recorded_inputs(recording, report);
  if (report.proof) {
    const bool patch_failed = first_failure(*report.patched).has_value();
    return {std::move(report), patch_failed};
  }

  const Step failure = first_failure(report.original).value();
  const bool is_direct = first_changes_the_failure(recording, trial, report, failure, laps);
  const OtherPlays plays = play_in_other_ways(
      recording, trial, report, failure, is_direct ? Search::kForFailures : Search::kForEscapesToo);
  laps.end("other_plays");
  report.proof = judge_other_plays(report, plays, is_direct);
  return {std::move(report), plays.patch_failure.has_value()};
}

bool may_have_started_too_late(const Attempt& first) {
  if (first.report.steps.first == Step(0) || first.report.doubt) return false;
  return first.verdict() == kAlreadyBroken || first.verdict() == kStillFails ||
         first.verdict() == kCrashed || first.verdict() == kInconclusive;
}

// A failure stands, unless the patch has none when it starts earlier.
bool overrules(const Attempt& earlier, const Attempt& first) {
  if (earlier.verdict() == kProved) return true;
  if (earlier.report.doubt) return false;
  if (earlier.verdict() == kInconclusive) return !earlier.patch_failed;
  return earlier.patch_failed &&
         (first.verdict() == kAlreadyBroken || first.verdict() == kInconclusive);
}

}  // namespace

Report run_proof(Recording& recording, const Trial& trial, Laps& laps) {
  Attempt first = attempt(recording, trial, laps);
  if (trial.first_step_is_chosen || !may_have_started_too_late(first)) return first.report;
  Trial longer = trial;
  longer.steps.first = earliest_start(recording, trial.steps);
  longer.player = trial.player.silent();
  if (longer.steps.first >= trial.steps.first) return first.report;
  try {
    Attempt earlier = attempt(recording, longer, laps);
    if (!overrules(earlier, first)) {
      if (first.verdict() == kStillFails) first.report.proof = {kStillFails, kFailsAgain};
      return first.report;
    }
    if (earlier.report.steps.first == Step(0) && !earlier.report.from_step_0) {
      earlier.report.from_step_0 = fmt::format(
          "the world of step {} may have been spoilt by the bug already.", trial.steps.first);
    }
    return earlier.report;
  } catch (const Error& error) {
    if (error.cause() != Cause::kInvalid) throw;
    return first.report;  // The check reads something that the world had yet to have.
  }
}

}  // namespace tickrec::rerun
