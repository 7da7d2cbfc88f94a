// tickrec-load: runs a workload against tickrec, and checks every promise from outside.
#include <CLI/CLI.hpp>

#include "load/commands.hpp"

namespace tickrec::load {
namespace {

void declare(CLI::App& command, WorkloadChoice& choice) {
  command.add_option("WORKLOAD", choice.file, "A TOML file: see docs/internals/workloads.md")
      ->required();
  command.add_option("--scale", choice.scale, "Multiply machines, rooms and marks by this")
      ->check(CLI::Range(1e-6, 100.0));
  command.add_option("--gateways", choice.gateways, "How many to run (default: 3)")
      ->check(CLI::PositiveNumber);
}

void declare(CLI::App& command, ReportChoice& choice) {
  command.add_option("--report", choice.file, "Write the report to this JSON file");
  command
      .add_option("--pool", choice.pooled,
                  "Reports of earlier runs --with-control, for the Tick gate to judge with this")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_flag_callback(
      "--report-tick", [&] { choice.enforce_tick = false; },
      "Report the gates Tick and Recovers without enforcing them");
  command.add_flag_callback(
      "--report-answered", [&] { choice.enforce_answered = false; },
      "The same for the 10 s of the gate Answered");
}

void declare(CLI::App& command, RunChoice& choice) {
  RunOptions& options = choice.options;
  options.build = own_program().parent_path().parent_path();
  options.folder = std::filesystem::temp_directory_path();
  CLI::Option* unrecorded = command.add_flag_callback(
      "--unrecorded", [&] { options.recorded = false; },
      "The control: the same rooms with recording off");
  command
      .add_flag("--with-control", options.with_control,
                "Play each room unrecorded too, for part 3 of the Tick gate")
      ->excludes(unrecorded);
  command.add_flag("--audit-all", options.audit_all, "Re-run every held mark in the audit");
  command.add_flag("--workers", options.workers,
                   "Re-run on a worker for each machine, as is always done on separate ones");
  command.add_option("--dir", options.folder, "Where the run's files go until it ends");
  command.add_option("--logs", options.logs, "Keep every process's log in this folder");
  command.add_option("--build", options.build, "The build to test (default: this program's)");
  command.add_option("--operations-per-ms", options.operations_per_ms,
                     "The size of a millisecond of game work (default: measured)");

  command.option_defaults()->group("On separate machines, each of which runs this command");
  CLI::Option* index = command.add_option("--index", choice.index, "This machine's place, from 0");
  for (CLI::Option* needed :
       {command.add_option("--hosts", choice.hosts, "A file that lists every machine's host name"),
        command.add_option("--start", options.start_unix_s, "Time 0, in seconds since 1970"),
        command.add_option("--credentials", options.credentials, "A folder from 'tickrec init'")}) {
    index->needs(needed);
    needed->needs(index);
  }
  command.add_option("--audit-s", options.audit_s,
                     "The longest that servers stay for the audit (default: 600)");
}

int dispatch(int argc, char** argv) {
  CLI::App app(
      "Runs a workload against tickrec, and checks every promise from outside.\n"
      "Exits with 0 if every gate held, 1 if one failed and 2 if it could not run.\n"
      "Example: tickrec-load run bench/workloads/reference.toml --scale 0.1 --report report.json");
  app.require_subcommand(1);
  WorkloadChoice workload;
  ReportChoice report;
  RunChoice chosen;
  std::vector<std::filesystem::path> reports;

  CLI::App& run = *app.add_subcommand("run", "Run a workload");
  declare(run, workload);
  declare(run, report);
  declare(run, chosen);
  CLI::App& plan =
      *app.add_subcommand("plan", "Check a workload, and print its plan for separate machines");
  declare(plan, workload);
  CLI::App& merge = *app.add_subcommand("merge", "Join the reports of separate machines");
  merge.add_option("REPORTS", reports, "One from each machine that is left")->required();
  declare(merge, report);

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kCouldNotRun;
  }
  if (plan) return plan_command(workload);
  return merge ? merge_command(reports, report) : run_command(workload, chosen, report);
}

}  // namespace
}  // namespace tickrec::load

int main(int argc, char** argv) {
  return tickrec::load::reporting_errors([&] { return tickrec::load::dispatch(argc, argv); });
}
