#include <nlohmann/json.hpp>

#include "cli/placement.hpp"

namespace tickrec::cli {
namespace {

void print_proof(const Context& context, rerun::Summary summary) {
  Context::progress("");
  if (!context.json()) return fmt::print("{}", summary.text);
  Json& json = summary.json;
  json["comparison"] = Json(json["verdict"]);
  json.update(Json(json["proof"]));
  if (summary.conclusion == rerun::Conclusion::kInconclusive) json["reason"] = json["explanation"];
  Context::print(json);
}

struct Prove {
  Target target;
  Placement placement;
  std::string build;
  std::string check;

  void declare(Arguments& arguments) {
    target.declare_with_steps(arguments);
    arguments.optional("--build", build, "The patched library");
    declare_files(arguments, target.files);
    arguments.optional("--check", check, "A Lua file that describes the bug; a crash needs none");
    declare_patch_options(arguments, target.ignored_paths, target.afresh);
    placement.declare(arguments);
  }

  Exit run(Context& context) const {
    if (build.empty() && target.files.empty())
      fail(Cause::kInvalid, "give the patch to prove, with --build or --file");
    const auto workers = placement.find_workers(context, target);
    const auto recording = target.open(context);
    rerun::Trial trial = target.trial(context, *recording, build, check);
    trial.prove = true;
    trial.jobs = job_count(placement.jobs);
    trial.cache = cache_folder(context);
    std::optional<StepRange> printed;
    trial.on_window = [&](rerun::Report window) {
      if (context.json() || std::exchange(printed, window.steps) == window.steps) return;
      window.untried.reset();  // The proof may yet play them.
      print(context, summarize(window));
      Context::flush();
    };
    const auto prove_here = [&](const rerun::Trial& proof) {
      const rerun::Report report = rerun::run_trial(*recording, proof);
      rerun::Summary summary = summarize(report);
      if (printed != report.steps) {
        summary.text =
            fmt::format("\nTried again from step {}.\n{}", report.steps.first, summary.text);
      } else {
        summary.text =
            report.is_void() ? "" : untried_line(report) + proof_line(report.proof.value());
      }
      return summary;
    };
    std::optional<rerun::Summary> summary = run_on(workers.get(), *recording, trial, prove_here);
    if (!summary) summary = prove_here(trial);
    print_proof(context, *summary);
    return exit_for(summary->conclusion);
  }
};

const Registered<Prove> kProve(Topic::kReruns, "prove",
                               "Show that a patch fixes a bug, and not by luck",
                               "tickrec prove 3fa9c2 --build build/ashfall.so --check damage.lua");

}  // namespace
}  // namespace tickrec::cli
