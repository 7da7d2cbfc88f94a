#include "cli/target.hpp"

namespace tickrec::cli {
namespace {

using rerun::Report;

Exit exit_for(const Report& report) {
  const Report::Verdict verdict = report.verdict();
  const bool finished = verdict == Report::Verdict::kIdentical || verdict == Report::Verdict::kDiffers;
  const auto& check = report.subject().check;
  if (finished && check && check->outcome() != rerun::CheckResult::Outcome::kPassed) {
    return Exit::kCheckFailed;
  }
  return verdict == Report::Verdict::kIdentical ? Exit::kOk : Exit::kDiffers;
}

struct Rerun {
  Target target;
  std::string build;
  std::string check;
  bool hashes = false;
  bool full_hash = false;

  void declare(Arguments& arguments) {
    target.declare_with_steps(arguments);
    arguments.optional("--build", build, "A patched library, to compare with the recorded one");
    arguments.optional("--check", check, "A Lua file with a condition to test at every step");
    arguments.flag("--hashes", hashes, "With --json, list the hash of every step");
    arguments.flag("--full-hash", full_hash, "With --json, hash the last step from scratch too");
  }

  Exit run(Context& context) const {
    const auto recording = target.open(context);
    rerun::Trial trial = target.trial(*recording, build, check);
    trial.list_hashes = hashes;
    trial.hash_from_scratch = full_hash;
    const Report report = rerun::run_trial(*recording, trial);
    print(context, report);
    return exit_for(report);
  }
};

const Registered<Rerun> kRerun("rerun", "Re-run a moment exactly, or find what a patch changes",
                               "tickrec rerun 3fa9c2 --build build/ashfall.so");

}  // namespace
}  // namespace tickrec::cli
