#include <nlohmann/json.hpp>

#include "cli/placement.hpp"
#include "cli/table.hpp"
#include "rerun/remote/search.hpp"

namespace tickrec::cli {
namespace {

using Outcome = rerun::CheckResult::Outcome;

void print_finding(const rerun::Report& report) {
  const rerun::CheckResult& check = *report.original.check;
  if (!check.first_failure) {
    fmt::print("In {}, the check {}\n", report.steps, describe(check));
  } else if (*check.first_failure == report.steps.first && report.steps.first != Step(0)) {
    fmt::print(
        "The check already fails at step {}, the first that was searched: {}\n"
        "Search further back with --from, if earlier steps are kept.\n",
        report.steps.first, check.message);
  } else {
    fmt::print("The check first fails at step {}, searching from step {}: {}\n",
               *check.first_failure, report.steps.first, check.message);
  }
  for (const std::string& note : check.notes) fmt::print("  {}\n", note);
  fmt::print("{}", rerun::unverified_lines(report.unverified));
}

struct Find {
  Target target;
  std::string check;

  void declare(Arguments& arguments) {
    target.declare_with_steps(arguments);
    arguments.required("--check", check, "A Lua file with the condition");
  }

  Exit run(Context& context) const {
    const auto recording = target.open(context);
    rerun::Trial trial = target.trial(context, *recording, "", check);
    // A gap in the steps that were asked for is refused, and not skipped with all before it.
    if (!target.choice.from) {
      const StepRange more = recording->with_lead_up(trial.steps);
      if (more.first <= trial.steps.first) trial.steps = more;
    }
    trial.stop_at_failed_check = true;
    const rerun::Report report = rerun::run_trial(*recording, trial);
    if (report.verdict() == rerun::Verdict::kDiverged) {
      print(context, summarize(report));
      return Exit::kDiffers;
    }

    const std::optional<Step> found = report.original.check->first_failure;
    const Outcome outcome = report.original.check->outcome();
    Context::progress("");
    if (!target.choice.from && recording->has_missed_steps()) {
      if (!found) {
        fail(Cause::kUnavailable,
             "the check does not fail in {}, but a recorder that may have earlier steps cannot be "
             "heard. See `tickrec status`, or search only those with --from {}",
             report.steps, report.steps.first);
      }
      warn_of_silence(std::max(recording->silent_recorders(), 1U));
    }
    if (context.json()) {
      Json json = to_json(report);
      json["verdict"] = rerun::verdict_of_search(outcome);
      json["step"] = found ? Json(found->number()) : Json();
      Context::print(json);
    } else {
      print_finding(report);
    }
    return outcome == Outcome::kPassed ? Exit::kOk : Exit::kCheckFailed;
  }
};

const Registered<Find> kFind(Topic::kReruns, "find",
                             "Find the first step at which a check fails, up to ten minutes back",
                             "tickrec find 3fa9c2 --check damage.lua");

}  // namespace
}  // namespace tickrec::cli
