#include <mutex>

#include "base/files.hpp"
#include "base/text.hpp"
#include "cli/suite.hpp"
#include "cli/target.hpp"
#include "format/archive.hpp"
#include "rerun/checks/kept_check.hpp"
#include "rerun/remote/workers.hpp"
#include "rerun/trial/junit.hpp"
#include "rerun/trial/memory_turn.hpp"
#include "schedule/roster.hpp"
#include "schedule/scheduler.hpp"

namespace tickrec::cli {
namespace {

using rerun::Case;
using enum Case::Outcome;

// A case may replay a long session from step 0, behind others in the worker's queue.
constexpr auto kWorkerTimeout = std::chrono::minutes(15);
// If so many are out of reach, the case is run here.
constexpr size_t kWorkersForACase = 8;
constexpr unsigned kJobsForACase = 4;  // Of a proof, on a worker.

// With none, a lane runs its cases here.
using LaneWorkers = std::vector<protocol::WorkerLoad>;

// Runs cases one after another, on one thread.
class Lane {
 public:
  Lane(const rerun::Trial& trial, std::optional<uint64_t> from, const LaneWorkers& workers,
       const protocol::Settings& settings, SuiteReader& reader)
      : trial_(trial), from_(from), workers_(workers), settings_(settings), reader_(reader) {}

  Case run(const SuiteEntry& entry) {
    const auto began = std::chrono::steady_clock::now();
    Case one{entry.name};
    try {
      std::unique_ptr<rerun::Recording> recording = reader_.open(entry);
      rerun::Trial trial = trial_;
      trial.check = choose_test(entry, *recording, one);
      trial.steps = recording->steps({.from = from_});
      std::optional<Json> report;
      if (auto* mark = dynamic_cast<rerun::ClusterRecording*>(recording.get());
          mark != nullptr && !workers_.empty()) {
        try {
          report = ask_worker(*mark, trial);
        } catch (const Error& error) {
          if (!schedule::is_workers_own(error)) throw;
          announce(fmt::format("{} is run here, since {}.", one.name, printable(error.what())));
          recording = reader_.open(entry);  // Its copies may have moved meanwhile.
        }
      }
      one.judge(report ? std::move(*report) : play_here(*recording, trial));
    } catch (const std::exception& error) {
      one.summary = printable(error.what());
    }
    one.seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
    return one;
  }

 private:
  static Json play_here(rerun::Recording& recording, rerun::Trial& trial) {
    const rerun::MemoryTurn turn(recording, trial);
    return rerun::full_report(recording, trial);
  }

  // Returns the case's check, and notes in `one` what it tests. The recorded build is known to fail
  // the check that its mark keeps, so only another build is given that.
  std::optional<rerun::CheckSource> choose_test(const SuiteEntry& entry,
                                                const rerun::Recording& recording, Case& one) {
    std::optional<rerun::CheckSource> check =
        trial_.check ? trial_.check : check_beside(entry.name);
    if (!check && trial_.patched) check = rerun::kept_check(reader_.edits_of(entry, recording));
    if (check) one.check_name = check->name;
    return check;
  }

  Json ask_worker(const rerun::ClusterRecording& recording, const rerun::Trial& trial) {
    os::RealHost& real = reader_.cluster().real;
    rerun::TrialRequest request = rerun::request_for(recording, trial);
    request.set_is_a_case(true);
    request.set_jobs(kJobsForACase);
    protocol::Query query = rerun::query_for(request, trial, settings_);
    query.set_urgency(protocol::Query::BATCH);
    const auto some_workers = [&] {
      return schedule::most_promising(workers_, kWorkersForACase, real.host().random);
    };
    const schedule::WorkerChoice choice{
        .workers = some_workers, .timeout = kWorkerTimeout, .waits = false};
    schedule::Scheduler scheduler(real.host());
    const auto answer = real.run(scheduler.ask(query, choice));
    Json report =
        Json::parse(format::parse<rerun::TrialResult>(answer.reply.body(), "an answer").json());
    if (report.value("rules", 0) < rerun::kVerdictRules)
      fail(Cause::kUnavailable, "the worker is of an earlier release");
    return report;
  }

  const rerun::Trial& trial_;
  const std::optional<uint64_t> from_;
  const LaneWorkers& workers_;
  const protocol::Settings& settings_;
  SuiteReader& reader_;
};

Exit exit_for(const std::vector<Case>& cases) {
  const auto failed = std::ranges::find(cases, kFailed, &Case::outcome);
  if (failed != cases.end()) return failed->has_check ? Exit::kCheckFailed : Exit::kDiffers;
  return count(cases, kPassed) == cases.size() ? Exit::kOk : Exit::kSkip;
}

struct Batch {
  SuiteChoice suite;
  std::string build;
  std::vector<std::string> files;
  std::string check;
  std::string junit;
  std::optional<uint64_t> from;
  std::vector<std::string> ignored_paths;
  bool afresh = false;
  std::optional<uint64_t> jobs;
  bool on_workers = false;
  bool quick = false;

  void declare(Arguments& arguments) {
    arguments.optional("--build", build,
                       "The library to test (default: each one's recorded build)");
    declare_files(arguments, files);
    arguments.optional("--check", check,
                       "A Lua file (default: NAME.lua beside NAME.tickrec, or the mark's own)");
    arguments.optional("--from", from, "The first step of every case, such as 0");
    declare_patch_options(arguments, ignored_paths, afresh);
    arguments.flag("--quick", quick, "Play only each case's recorded steps, with no proof");
    arguments.optional("--junit", junit, "Also write the results to this file, as JUnit XML");
    arguments.optional("--jobs", jobs,
                       "Re-runs at once (default: one for each core or worker's slot)");
    arguments.flag("--workers", on_workers, "Run marks on the cluster's workers");
    suite.declare(arguments);
  }

  LaneWorkers find_workers(Context& context) const {
    if (!on_workers) return {};
    LaneWorkers workers = context.run(
        schedule::find_workers(context.host(), context.settings(), schedule::kMostListed));
    if (workers.empty()) fmt::print(stderr, "No worker is up, so the marks are run here.\n");
    return workers;
  }

  size_t lane_count(const LaneWorkers& workers) const {
    size_t slots = 0;
    for (const protocol::WorkerLoad& worker : workers) slots += worker.slots();
    return slots == 0 ? job_count(jobs)
                      : std::min<size_t>(slots, jobs ? job_count(jobs) : kMostJobs);
  }

  // Returns why the results could not be printed, if so. They are still wanted for a JUnit file.
  std::exception_ptr run_cases(Context& context, const rerun::Trial& trial,
                               const std::vector<SuiteEntry>& entries,
                               std::vector<Case>& cases) const {
    std::mutex printing;
    size_t finished = 0;
    std::exception_ptr unprinted;
    const auto print = [&](const Case& one) {
      const std::lock_guard lock(printing);
      try {
        Context::progress("");
        if (!context.json() && !unprinted)
          fmt::print("{:<7} {}  {}\n", name_of(one.outcome), printable(one.name), one.summary);
        Context::progress(fmt::format("{} of {} done", ++finished, cases.size()));
      } catch (const std::system_error&) {
        unprinted = std::current_exception();
      }
      return !unprinted;
    };
    const LaneWorkers workers = find_workers(context);
    const protocol::Settings settings = workers.empty() ? protocol::Settings() : context.settings();
    for_each_entry(context, entries, lane_count(workers), [&](SuiteReader& reader, size_t place) {
      cases[place] = Lane(trial, from, workers, settings, reader).run(entries[place]);
      return print(cases[place]) || !junit.empty();
    });
    return unprinted;
  }

  Exit run(Context& context) const {
    context.exit_on_error = Exit::kSkip;  // `git bisect run` would blame the commit for any other.
    if (format::is_archive(junit))
      fail(Cause::kRefused, "--junit would replace the recording {}", printable(junit));
    // Whatever ends this run early, an earlier run's passes must not stand for it.
    if (std::filesystem::is_regular_file(junit))
      write_file(junit,
                 rerun::to_junit({Case{.name = "batch", .summary = "The batch did not finish."}}));
    rerun::Trial trial{.ignored_paths = ignored_paths,
                       .prove = !quick,
                       .first_step_is_chosen = from.has_value(),
                       .player = {.afresh = afresh}};
    read_patch(context, build, files, trial);
    if (!check.empty()) trial.check = rerun::CheckSource::read(check);
    if (trial.check) const rerun::Check compiles(*trial.check);
    const std::vector<SuiteEntry> entries = suite.list(context);
    std::vector<Case> cases(entries.size());
    trial.jobs = std::max<size_t>(job_count(jobs) / cases.size(), 1);
    const std::exception_ptr unprinted = run_cases(context, trial, entries, cases);

    Context::progress("");
    if (!junit.empty()) write_file(junit, to_junit(cases));
    if (unprinted) std::rethrow_exception(unprinted);
    if (context.json()) {
      Context::print(rerun::to_json(cases));
    } else {
      fmt::print("{} passed, {} failed, {} inconclusive, {} could not be run.\n",
                 count(cases, kPassed), count(cases, kFailed), count(cases, kInconclusive),
                 count(cases, kError));
    }
    return exit_for(cases);
  }
};

const Registered<Batch> kBatch(
    Topic::kReruns, "batch", "Test a build against many exports or marks, in parallel",
    "tickrec batch regressions/ --build build/ashfall.so --junit out.xml");

}  // namespace
}  // namespace tickrec::cli
