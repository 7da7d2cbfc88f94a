// tickrec-simulate: runs seeds of the simulation, and names those that break a rule.
#include <CLI/CLI.hpp>

#include "base/log.hpp"
#include "simulation/autopsy.hpp"
#include "simulation/fleet/trial.hpp"
#include "simulation/scenario.hpp"

int main(int argc, char** argv) {
  using namespace tickrec;
  uint64_t first = 1;
  uint64_t count = 1;
  auto* scenario = simulation::run_small_studio;
  bool trace = false;
  CLI::App app("Runs the production services under seeded faults.");
  app.footer(
      "Example:\n  seq 0 100 9999 | xargs -P \"$(nproc)\" -I{} tickrec-simulate {} --count 100");
  app.add_option("SEED", first, "The first seed");
  app.add_option("--count", count, "How many seeds");
  app.add_flag_callback(
      "--large", [&] { scenario = simulation::run_large_studio; }, "1,000 recorders");
  app.add_flag_callback(
      "--races", [&] { scenario = simulation::run_eviction_races; }, "Eviction overtakes marks");
  app.add_flag_callback(
      "--old", [&] { scenario = simulation::run_old_tombstones; },
      "Tombstones leave memory after seconds");
  app.add_flag_callback(
      "--changes", [&] { scenario = simulation::run_changes; },
      "Edits, releases, drains and revocations");
  app.add_flag_callback(
      "--bins", [&] { scenario = simulation::run_full_bins; }, "Released marks fill every disk");
  app.add_flag_callback(
      "--young", [&] { scenario = simulation::run_young_rooms; }, "Short rooms send recipes");
  app.add_flag_callback(
      "--timers", [&] { scenario = simulation::run_varied_timers; }, "Each process has its own");
  app.add_flag_callback(
      "--delegates", [&] { scenario = simulation::run_with_delegates; }, "Reports are gathered");
  app.add_flag_callback(
      "--cold", [&] { scenario = simulation::run_cold_stores; }, "Marks move to cold stores");
  app.add_flag_callback(
      "--index", [&] { scenario = simulation::run_spoiled_indexes; }, "Saved indexes go bad");
  app.add_flag_callback(
      "--paging", [&] { scenario = simulation::run_paging; }, "Idle sessions leave memory at once");
  simulation::fleet::Plan plan;
  CLI::Option* const fleet = app.add_option(
      "--fleet", plan.machines, "A census of so many small machines, on which packets are dear");
  app.add_option("--from", plan.first_phase, "The fleet's first phase after its start")
      ->transform(CLI::CheckedTransformer(simulation::fleet::phases_by_name()))
      ->needs(fleet);
  app.add_option("--until", plan.last_phase, "The fleet's last phase")
      ->transform(CLI::CheckedTransformer(simulation::fleet::phases_by_name()))
      ->needs(fleet);
  app.add_option("--rooms", plan.rooms, "Of the fleet")->needs(fleet);
  app.add_option("--backlog", plan.backlog, "Its marks that await verification")->needs(fleet);
  app.add_flag("--hooks", plan.has_hooks, "It has three, of which two fail")->needs(fleet);
  app.add_option("--head-start", plan.head_start_s, "Of its seeds and gateways, in seconds")
      ->needs(fleet);
  app.add_flag("--trace", trace, "Print every service's log, and each fault");
  CLI11_PARSE(app, argc, argv);
  log::set_level(trace ? log::Level::kDebug : log::Level::kOff);
  log::set_sink([](std::string_view line) {
    if (!simulation::in_autopsy()) fmt::print("{} {}\n", sim::running_now(), line);
  });

  uint64_t failed = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    const auto verdict = *fleet ? simulation::fleet::run_trial(seed, plan, stdout) : scenario(seed);
    for (const std::string& violation : verdict.violations)
      fmt::print("seed {} {}\n", seed, violation);
    if (trace) {
      for (const auto& [situation, times] : verdict.reached)
        fmt::print("{:6} {}\n", times, situation);
    }
    std::fflush(stdout);
    failed += verdict.violations.empty() ? 0 : 1;
  }
  fmt::print("{} passed, {} failed\n", count - failed, failed);
  return failed == 0 ? 0 : 1;
}
