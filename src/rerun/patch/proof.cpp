#include "rerun/patch/proof.hpp"

namespace tickrec::rerun {
namespace {

using Outcome = CheckResult::Outcome;
using enum Verdict;

std::string how_to_start_earlier(const Report& report, Step earliest) {
  if (earliest >= report.steps.first) return "No earlier step is kept.";
  return fmt::format("Start earlier with --from {}; `tickrec find` shows when it first fails.",
                     earliest);
}

Proof judge_failure_on_patch(const Report& report, Step earliest) {
  const Step first = report.steps.first;
  const Step failure = *report.patched->check->first_failure;
  if (first == Step(0)) return {kStillFails, "the check still fails on the patch."};
  if (failure == first) {
    return {kAlreadyBroken,
            fmt::format("the state is already broken at step {}, where the patch takes over. {}",
                        first, how_to_start_earlier(report, earliest))};
  }
  std::string text = "the check still fails on the patch.";
  if (!report.first_difference || report.first_difference->step > failure) {
    text += fmt::format(
        " The patch has changed nothing by then, so the state may already be broken at step {}, "
        "where it takes over. {}",
        first, how_to_start_earlier(report, earliest));
  }
  return {kStillFails, text};
}

Proof prove_by_getting_through(const Report& report) {
  std::string text = "the original stops as the live room did, and the patch goes on.";
  if (report.first_difference && report.first_difference->step < report.original.stop->step) {
    text += fmt::format(
        " It plays differently from step {}, so it may only have missed or put off the cause. A "
        "--check that describes the cause would tell.",
        report.first_difference->step);
  }
  return {kProved, text};
}

}  // namespace

Proof judge_fix(const Report& report, Step earliest) {
  if (report.verdict() == Verdict::kDiverged) {
    return {kDiverged, "this build is not deterministic, so the bug cannot be repeated."};
  }
  if (report.doubt) return {kInconclusive, report.doubt->reason};
  const std::optional<CheckResult>& before = report.original.check;
  const std::optional<CheckResult>& after = report.patched->check;
  if (!report.original.stop && (!before || before->outcome() != Outcome::kFailed)) {
    return {kNotReproduced, before ? "the check does not fail on the original, so it does not "
                                     "describe this bug."
                                   : "the original does not crash. Describe the bug with --check."};
  }
  if (report.patched->stop) return {kCrashed, "the patched build does not finish the steps."};
  if (!after) return prove_by_getting_through(report);
  if (after->outcome() == Outcome::kFailed) return judge_failure_on_patch(report, earliest);
  if (after->outcome() == Outcome::kNeverExercised) {
    return {kNeverExercised, "the check is never exercised on the patch, which is not a pass."};
  }
  return {kProved, "the original fails, and the check is exercised and passes on the patch."};
}

}  // namespace tickrec::rerun
