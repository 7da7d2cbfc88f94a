#include "cli/placement.hpp"

#include "base/text.hpp"

namespace tickrec::cli {

void Placement::declare(Arguments& arguments) {
  arguments.flag("--workers", on_workers, "Play it on the cluster's workers");
  arguments.flag("--cold", is_cold, "With --workers, use nothing that they have fetched or played");
  arguments.optional("--jobs", jobs, "The most plays at once (default: as many as gain time)");
}

void Placement::check(const Target& target) const {
  if (is_cold && !on_workers) fail(Cause::kInvalid, "--cold is only for --workers");
  if (!on_workers) return;
  if (names_a_file(target.name))
    fail(Cause::kInvalid, "workers cannot read a file; leave out --workers, or import it first");
  if (target.game_output) fail(Cause::kInvalid, "workers do not show --game-output; leave one out");
}

void Placement::spread(Context& context, rerun::Recording& recording, rerun::Trial& trial) const {
  trial.jobs = job_count(jobs);
  if (!on_workers) return;
  rerun::use_workers(trial, context.settings(), dynamic_cast<rerun::ClusterRecording&>(recording),
                     {.most_plays = jobs.value_or(kMostJobs), .is_cold = is_cold});
}

std::unique_ptr<rerun::Workers> Placement::find_workers(Context& context,
                                                        const Target& target) const {
  check(target);
  if (!on_workers) return nullptr;
  return std::make_unique<rerun::Workers>(
      context.real(), context.settings(),
      rerun::Workers::Options{jobs ? job_count(jobs) : kMostJobs, is_cold,
                              context.directory().share_first_contacts()});
}

std::optional<rerun::Summary> run_on(rerun::Workers* workers, rerun::Recording& recording,
                                     const rerun::Trial& trial,
                                     const rerun::Workers::Coordinate& coordinate) {
  if (workers == nullptr) return std::nullopt;
  Context::progress(fmt::format("Re-running {} on workers", trial.steps));
  auto summary = workers->run(dynamic_cast<rerun::ClusterRecording&>(recording), trial, coordinate);
  Context::progress("");
  if (!summary) fmt::print(stderr, "It is played here, since {}.\n", printable(workers->trouble()));
  return summary;
}

void print(const Context& context, rerun::Summary summary) {
  Context::progress("");
  if (!context.json()) return fmt::print("{}", summary.text);
  if (context.ledger_confirmed) summary.json["ledger_confirmed"] = *context.ledger_confirmed;
  Context::print(summary.json);
}

Exit exit_for(rerun::Conclusion conclusion) {
  constexpr std::array kExits{Exit::kOk, Exit::kDiffers, Exit::kCheckFailed, Exit::kInconclusive};
  return kExits.at(static_cast<size_t>(conclusion));
}

}  // namespace tickrec::cli
