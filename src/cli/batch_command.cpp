#include <fmt/ranges.h>

#include <atomic>
#include <future>
#include <mutex>

#include "base/files.hpp"
#include "base/limits.hpp"
#include "base/text.hpp"
#include "cli/mark_choice.hpp"
#include "cli/table.hpp"
#include "cli/target.hpp"
#include "format/archive.hpp"
#include "rerun/source/file_recording.hpp"
#include "rerun/trial/junit.hpp"
#include "schedule/roster.hpp"
#include "schedule/scheduler.hpp"

namespace tickrec::cli {
namespace {

namespace fs = std::filesystem;
using rerun::Case;
using enum Case::Outcome;

// A case may replay a long session from step 0, behind others in the worker's queue.
constexpr auto kWorkerTimeout = std::chrono::minutes(15);
// If so many are out of reach, the case is run here.
constexpr size_t kWorkersForACase = 8;

// With none, a lane runs its cases here.
using LaneWorkers = std::vector<protocol::WorkerLoad>;

// Links are followed, but no folder is read twice.
void add_exports_in(const fs::path& folder, std::set<fs::path>& read, std::vector<Case>& cases) {
  if (!read.insert(fs::canonical(folder)).second) return;
  const std::set<fs::path> paths(fs::directory_iterator(folder), {});
  for (const fs::path& path : paths) {
    if (path.filename().native().starts_with("._")) continue;  // A Mac leaves these beside files.
    std::error_code leads_nowhere;
    if (fs::is_directory(path, leads_nowhere)) {
      add_exports_in(path, read, cases);
    } else if (path.extension() == format::kArchiveExtension) {
      cases.push_back({path});
    } else if (leads_nowhere) {
      fmt::print(stderr, "Passed over {}: {}.\n", printable(path.string()),
                 leads_nowhere.message());
    }
  }
}

// Runs cases one after another, on a thread of its own.
class Lane {
 public:
  // `cluster` is null if every case is a file.
  Lane(const rerun::Trial& trial, std::optional<uint64_t> from, const protocol::Settings* cluster,
       LaneWorkers workers)
      : trial_(trial), from_(from), workers_(std::move(workers)) {
    if (cluster == nullptr) return;
    real_.emplace(cluster->credentials);
    gateways_.emplace(real_->host(), cluster->gateways);
    directory_.emplace(real_->host(), *gateways_, *cluster);
  }

  void run(Case& one) {
    const auto began = std::chrono::steady_clock::now();
    try {
      std::optional<Json> report;
      if (!workers_.empty() && !names_a_file(one.name)) report = ask_worker(one.name);
      one.judge(report ? std::move(*report) : run_here(one.name));
    } catch (const std::exception& error) {
      one.summary = printable(error.what());
    }
    one.seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
  }

 private:
  Json run_here(const std::string& name) {
    rerun::Trial trial = trial_;
    std::unique_ptr<rerun::Recording> recording;
    if (names_a_file(name)) {
      recording = std::make_unique<rerun::FileRecording>(name);
      const fs::path own_check = fs::path(name).replace_extension(".lua");
      if (!trial.check && fs::exists(own_check)) trial.check = rerun::CheckSource::read(own_check);
    } else {
      recording = rerun::ClusterRecording::of_mark({*real_, *gateways_, *directory_}, name);
    }
    trial.steps = recording->steps({.from = from_});
    return rerun::full_report(*recording, trial);
  }

  // Nothing if the workers are down or busy, or of a version whose verdicts were less strict.
  std::optional<Json> ask_worker(const std::string& mark) {
    protocol::Query query;
    query.set_mark(mark);
    query.set_view("report");
    query.set_urgency(protocol::Query::BATCH);
    if (trial_.check) (*query.mutable_params())["check"] = trial_.check->lua;
    if (from_) (*query.mutable_params())["from"] = std::to_string(*from_);
    const std::string ignored = fmt::to_string(fmt::join(trial_.ignored_paths, ","));
    if (rerun::split_paths(ignored) != trial_.ignored_paths) return std::nullopt;
    (*query.mutable_params())["ignore"] = ignored;
    (*query.mutable_params())["afresh"] = fmt::format("{:d}", trial_.player.afresh);
    if (!trial_.prove) (*query.mutable_params())["quick"] = "1";
    if (trial_.patched) query.set_body(*trial_.patched);
    limits::check_bytes("a build for a worker", query.ByteSizeLong(), limits::kMessageBytes);
    const auto some_workers = [this] {
      return schedule::most_promising(workers_, kWorkersForACase, real_->host().random);
    };
    const schedule::WorkerChoice choice{
        .workers = some_workers, .timeout = kWorkerTimeout, .waits = false};
    schedule::Scheduler scheduler(real_->host());
    auto answer = real_->run(os::attempt(scheduler.ask(query, choice)));
    if (!answer && answer.error().cause() == Cause::kUnavailable) return std::nullopt;
    Json report = Json::parse(answer->reply.body());
    if (report.value("rules", 0) < rerun::kVerdictRules) return std::nullopt;
    return report;
  }

  const rerun::Trial& trial_;
  const std::optional<uint64_t> from_;
  const LaneWorkers workers_;
  std::optional<os::RealHost> real_;
  std::optional<protocol::Gateways> gateways_;
  std::optional<protocol::Directory> directory_;
};

Exit exit_for(const std::vector<Case>& cases) {
  const auto failed = std::ranges::find(cases, kFailed, &Case::outcome);
  if (failed != cases.end()) return failed->has_check ? Exit::kCheckFailed : Exit::kDiffers;
  return count(cases, kPassed) == cases.size() ? Exit::kOk : Exit::kSkip;
}

struct Batch {
  std::vector<std::string> names;
  MarkChoice search;
  bool all = false;
  std::string build;
  std::string check;
  std::string junit;
  std::optional<uint64_t> from;
  std::vector<std::string> ignored_paths;
  bool afresh = false;
  std::optional<uint64_t> jobs;
  bool on_workers = false;
  bool quick = false;

  void declare(Arguments& arguments) {
    arguments.optional("TARGET", names, "Folders of exports, exports, or marks' ids");
    arguments.optional("--build", build,
                       "The library to test (default: each one's recorded build)");
    arguments.optional("--check", check,
                       "A Lua file (default: NAME.lua beside NAME.tickrec, if any)");
    arguments.optional("--from", from, "The first step of every case, such as 0");
    declare_patch_options(arguments, ignored_paths, afresh);
    arguments.flag("--quick", quick, "Play only each case's recorded steps, with no proof");
    arguments.optional("--junit", junit, "Also write the results to this file, as JUnit XML");
    arguments.optional("--jobs", jobs,
                       "Re-runs at once (default: one for each core or worker's slot)");
    arguments.flag("--workers", on_workers, "Run marks on the cluster's workers");
    arguments.flag("--all", all, "Every mark; the flags below choose some");
    search.declare(arguments, "build");
  }

  std::vector<Case> list_cases(Context& context) const {
    if (names.empty() && search.empty() && !all) {
      fail(Cause::kInvalid,
           "name a folder of exports, or choose marks with --tag, --text or --all");
    }
    std::vector<Case> cases;
    for (const std::string& name : names) {
      if (!is_hex(name) && !names_a_file(name) && !fs::is_directory(name))
        fail(Cause::kNotFound, "there is no folder or file {}", printable(name));
      std::set<fs::path> read;
      fs::is_directory(name) ? add_exports_in(name, read, cases) : cases.push_back({name});
    }
    if (all || !search.empty()) {
      const auto found = search_marks(context, search.filter());
      warn_of_silence(found.silent_recorders());
      for (const auto& summary : found.marks()) cases.push_back({to_hex(summary.mark().id())});
    }
    if (cases.empty()) fail(Cause::kNotFound, "no export or mark matches, so nothing was tested");
    return cases;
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
                               std::vector<Case>& cases) const {
    const bool all_files = std::ranges::all_of(cases, names_a_file, &Case::name);
    const protocol::Settings* const cluster = all_files ? nullptr : &context.settings();
    if (!all_files) context.gateways();  // Bad settings are thrown here, and not in a lane.
    std::atomic<size_t> next = 0;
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
        if (junit.empty()) next = cases.size();
      }
    };
    const LaneWorkers workers = find_workers(context);
    const auto work = [&] {
      Lane lane(trial, from, cluster, workers);
      for (size_t index = next++; index < cases.size(); index = next++) {
        lane.run(cases[index]);
        print(cases[index]);
      }
    };
    std::vector<std::future<void>> running;
    while (running.size() < std::min(cases.size(), lane_count(workers)))
      running.push_back(std::async(std::launch::async, work));
    for (std::future<void>& lane : running) lane.get();
    return unprinted;
  }

  Exit run(Context& context) const {
    context.exit_on_error = Exit::kSkip;  // `git bisect run` would blame the commit for any other.
    if (format::is_archive(junit))
      fail(Cause::kRefused, "--junit would replace the recording {}", printable(junit));
    rerun::Trial trial{.ignored_paths = ignored_paths,
                       .prove = !quick,
                       .first_step_is_chosen = from.has_value(),
                       .player = {.afresh = afresh}};
    if (!build.empty()) trial.patched = read_build(build);
    if (!check.empty()) trial.check = rerun::CheckSource::read(check);
    if (trial.check) const rerun::Check compiles(*trial.check);
    std::vector<Case> cases = list_cases(context);
    trial.jobs = std::max<size_t>(job_count(jobs) / cases.size(), 1);
    allow_many_files();
    const std::exception_ptr unprinted = run_cases(context, trial, cases);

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
