#include <nlohmann/json.hpp>

#include "cli/target.hpp"
#include "rerun/patch/proof.hpp"

namespace tickrec::cli {
namespace {

using rerun::Proof;
using rerun::Verdict;

struct Prove {
  Target target;
  std::string build;
  std::string check;

  void declare(Arguments& arguments) {
    target.declare_with_steps(arguments);
    arguments.required("--build", build, "The patched library");
    arguments.optional("--check", check, "A Lua file that describes the bug; a crash needs none");
  }

  Exit run(Context& context) const {
    const auto recording = target.open(context);
    const rerun::Report report =
        rerun::run_trial(*recording, target.trial(*recording, build, check));
    const Proof proof = rerun::judge_fix(report, recording->with_lead_up(report.steps).first);
    const bool proved = proof.verdict == Verdict::kProved;

    if (context.json()) {
      Json json = to_json(report);
      json["comparison"] = json["verdict"];
      json["verdict"] = name_of(proof.verdict);
      json["explanation"] = proof.explanation;
      Context::progress("");
      Context::print(json);
    } else {
      print(context, report);
      fmt::print("{}: {}\n", proved ? "Proved" : "Not proved", proof.explanation);
    }
    if (proof.verdict == Verdict::kDiverged) return Exit::kDiffers;
    if (proof.verdict == Verdict::kInconclusive) return Exit::kInconclusive;
    return proved ? Exit::kOk : Exit::kCheckFailed;
  }
};

const Registered<Prove> kProve(Topic::kReruns, "prove",
                               "Show that a check fails on the original and passes on a patch",
                               "tickrec prove 3fa9c2 --build build/ashfall.so --check damage.lua");

}  // namespace
}  // namespace tickrec::cli
