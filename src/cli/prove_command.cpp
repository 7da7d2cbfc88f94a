#include <nlohmann/json.hpp>

#include "cli/target.hpp"

namespace tickrec::cli {
namespace {

using rerun::Verdict;

Exit exit_for(Verdict verdict) {
  if (verdict == Verdict::kProved) return Exit::kOk;
  if (verdict == Verdict::kDiverged) return Exit::kDiffers;
  return verdict == Verdict::kInconclusive ? Exit::kInconclusive : Exit::kCheckFailed;
}

struct Prove {
  Target target;
  std::string build;
  std::string check;

  void declare(Arguments& arguments) {
    target.declare_with_steps(arguments);
    arguments.required("--build", build, "The patched library");
    arguments.optional("--check", check, "A Lua file that describes the bug; a crash needs none");
    declare_patch_options(arguments, target.ignored_paths, target.afresh);
  }

  Exit run(Context& context) const {
    const auto recording = target.open(context);
    rerun::Trial trial = target.trial(*recording, build, check);
    trial.prove = true;
    trial.cache = cache_folder(context);
    std::optional<StepRange> printed;
    trial.on_window = [&](rerun::Report window) {
      if (context.json() || std::exchange(printed, window.steps) == window.steps) return;
      window.untried.reset();  // The proof may yet play them.
      print(context, window);
      Context::flush();
    };
    const rerun::Report report = rerun::run_trial(*recording, trial);
    const rerun::Proof& proof = report.proof.value();
    if (!context.json()) {
      Context::progress("");
      if (printed != report.steps) {
        fmt::print("\nTried again from step {}.\n{}", report.steps.first, to_text(report));
      } else if (!report.is_void()) {
        fmt::print("{}{}", untried_line(report), proof_line(proof));
      }
      return exit_for(proof.verdict);
    }
    Json json = to_json(report);
    json["comparison"] = json["verdict"];
    json.update(Json(json["proof"]));
    if (proof.verdict == Verdict::kInconclusive) json["reason"] = proof.explanation;
    Context::progress("");
    Context::print(json);
    return exit_for(proof.verdict);
  }
};

const Registered<Prove> kProve(Topic::kReruns, "prove",
                               "Show that a patch fixes a bug, and not by luck",
                               "tickrec prove 3fa9c2 --build build/ashfall.so --check damage.lua");

}  // namespace
}  // namespace tickrec::cli
