#include "rerun/remote/workers.hpp"
#include "rerun/replay/opening.hpp"

#include "base/limits.hpp"
#include "base/text.hpp"
#include "rerun/remote/pieces.hpp"
#include "rerun/trial/batch.hpp"
#include "rerun/trial/runner.hpp"
#include "schedule/roster.hpp"

namespace tickrec::rerun {
namespace {

using namespace std::chrono_literals;
using protocol::WorkerLoad;

// A worker has a limit of its own, and says so. This leaves it time for a wait in its queue too.
constexpr os::Duration kTimeout = 30min;
// Enough to choose about six pieces' workers from, once four machines are left out.
constexpr size_t kProbes = 12;
constexpr int kPlaysInAProof = 50;
// Fewer are unlikely to have a checkpoint among them that the mark does not hold.
constexpr uint64_t kStepsWorthALook = 600;

bool gives_older_verdicts(const WorkerLoad& worker) { return worker.rules() < kVerdictRules; }

}  // namespace

protocol::Query query_for(const TrialRequest& request, const Trial& trial,
                          const std::string& token) {
  protocol::Query query;
  query.set_play(request.SerializeAsString());
  query.set_token(token);
  if (trial.patched) query.set_body(*trial.patched);
  if (query.ByteSizeLong() > limits::kMessageBytes - limits::kKiB)
    fail(Cause::kUnavailable, "the build is too large to send to a worker");
  return query;
}

Workers::Workers(os::RealHost& real, const protocol::Settings& settings, Options options)
    : real_(real),
      settings_(settings),
      options_(options),
      scheduler_(real.host()),
      choice_{.workers = [this] { return listed_; }, .timeout = kTimeout, .waits = false},
      finding_(real.loop()) {
  finding_.add(true, find_and_probe());
}

os::Task<> Workers::find_and_probe() {
  std::vector<WorkerLoad> found = co_await schedule::find_workers(real_.host(), settings_);
  std::erase_if(found, gives_older_verdicts);
  listed_ = found;
  found = schedule::most_promising(std::move(found), kProbes, real_.host().random);
  std::vector<WorkerLoad> probed =
      co_await scheduler_.probe(found, protocol::Query::PERSON, Bytes());
  if (probed.empty()) {
    std::erase_if(listed_, [&](const WorkerLoad& worker) {
      return std::ranges::count(found, worker.address(), &WorkerLoad::address) > 0;
    });
  }
  std::erase_if(probed, gives_older_verdicts);
  choice_.probed = std::move(probed);
}

// The room's machine may be packing this window, and the holders are about to send it.
void Workers::leave_out_busy_machines(const ClusterRecording& recording) {
  std::set<std::string>& avoided = choice_.avoided_machines = {recording.session().machine()};
  for (const protocol::RecorderInfo& holder : recording.located().holders())
    avoided.insert(holder.machine());
  const auto is_avoided = [&](const WorkerLoad& worker) {
    return avoided.contains(worker.machine());
  };
  if (!std::ranges::all_of(listed_, is_avoided)) std::erase_if(choice_.probed, is_avoided);
}

std::optional<Summary> Workers::run(ClusterRecording& recording, const Trial& trial) {
  StageTimes times = trial.stage_times.value_or(StageTimes());
  times.end("locate");
  *real_.run(finding_.next()).value().outcome;
  times.end("probe");
  if (listed_.empty()) return std::nullopt;
  leave_out_busy_machines(recording);
  std::optional<Summary> summary;
  try {
    if (!trial.patched && !trial.check) summary = run_split(recording, trial);
    if (trial.prove) summary = run_spread(recording, trial);
    if (!summary) summary = run_whole(recording, trial);
  } catch (const Error& error) {
    if (!schedule::is_workers_own(error)) throw;
    trouble_ = error.what();
    return std::nullopt;
  }
  times.end("workers");
  summary->json["times_ms"] = times.json();
  if (abandoned_ > 0s) summary->json["abandoned_ms"] = abandoned_ / 1ms;
  for (auto& [first_step, piece] : pieces_) summary->json["pieces"].push_back(std::move(piece));
  return summary;
}

// Nothing if one piece is quickest, or if the pieces show anything but an exact re-run.
std::optional<Summary> Workers::run_split(ClusterRecording& recording, const Trial& trial) {
  if (choice_.probed.empty() || options_.most_pieces == 1) return std::nullopt;
  recording.await_split_points(trial.steps);
  const bool looks_further =
      trial.steps.count() >= kStepsWorthALook &&
      (recording.split_points(trial.steps).empty() || recording.mark() == nullptr ||
       recording.window().spanning(trial.steps) != recording.window());
  if (looks_further) recording.pieces_around(trial.steps);
  const std::vector<schedule::PlannedPiece> plan =
      schedule::plan_pieces({.steps = trial.steps,
                             .points = recording.split_points(trial.steps),
                             .time_to_play = recording.time_to_play(trial.steps.count()),
                             .time_to_open = time_to_open(recording, trial.steps),
                             .most_pieces = options_.most_pieces},
                            choice_.probed);
  if (plan.size() == 1) return std::nullopt;
  std::vector<Job> jobs;
  for (const schedule::PlannedPiece& piece : plan) {
    Trial part = trial;
    part.steps = piece.steps;
    part.hash_from_scratch =
        trial.hash_from_scratch && (jobs.empty() || piece.steps.last == trial.steps.last);
    jobs.push_back({request_for(recording, part), piece.work, piece.worker});
    jobs.back().request.set_is_piece(true);
    jobs.back().request.set_follows_another(jobs.size() > 1);
    jobs.back().request.set_looks_further(looks_further);
  }
  const std::vector<TrialResult> results = real_.run(ask_all(std::move(jobs), trial));

  Report whole = blank_report(recording, trial.steps);
  for (size_t place = 0; place < plan.size(); ++place) {
    if (join_piece(whole, plan[place].steps, results[place].piece())) continue;
    for (const schedule::PlannedPiece& piece : plan) abandoned_ += piece.work;
    pieces_.clear();
    return std::nullopt;
  }
  if (whole.last_matched <= whole.checkpoint_step) return std::nullopt;
  if (!trial.list_hashes) whole.hashes.clear();
  return summarize(whole);
}

std::optional<Summary> Workers::run_spread(ClusterRecording& recording, Trial proof) {
  size_t slots = 0;
  for (const WorkerLoad& worker : listed_) slots += worker.slots();
  slots = std::min(slots, options_.most_pieces);
  if (slots < 2) return std::nullopt;
  TrialRequest request = request_for(recording, proof);
  const auto play = [&](const std::vector<Elsewhere::Share>& shares) {
    std::vector<Job> jobs;
    for (const auto& [share, steps] : shares) {
      request.set_share(share);
      jobs.push_back(
          {request, time_to_open(recording, proof.steps) + recording.time_to_play(steps)});
    }
    std::vector<Bytes> answers;
    try {
      for (const TrialResult& result : real_.run(ask_all(std::move(jobs), proof)))
        answers.push_back(result.share());
    } catch (const Error& error) {
      if (!schedule::is_workers_own(error)) throw;
      if (proof.announce)
        proof.announce(
            fmt::format("Some plays are played here, since {}.", printable(error.what())));
    }
    return answers;
  };
  proof.elsewhere = {slots, play};
  return summarize(run_trial(recording, proof));
}

Summary Workers::run_whole(ClusterRecording& recording, const Trial& trial) {
  const int plays = trial.prove ? kPlaysInAProof : trial.patched ? 2 : 1;
  Job job{request_for(recording, trial), time_to_open(recording, trial.steps) +
                                             plays * recording.time_to_play(trial.steps.count())};
  const TrialResult result = real_.run(ask_all({std::move(job)}, trial)).front();
  if (result.conclusion() > static_cast<uint32_t>(Conclusion::kInconclusive))
    fail(Cause::kUnavailable, "the worker is of a later release");
  return {Json::parse(result.json()), result.text(), static_cast<Conclusion>(result.conclusion())};
}

os::Task<std::vector<TrialResult>> Workers::ask_all(std::vector<Job> jobs, const Trial& trial) {
  const bool are_pieces = !jobs.empty() && jobs.front().request.is_piece();
  os::Group<size_t, TrialResult> asked(real_.loop());
  for (size_t place = 0; place < jobs.size(); ++place)
    asked.add(place, ask(std::move(jobs[place]), trial));
  std::vector<TrialResult> results(jobs.size());
  while (auto finished = co_await asked.next()) {
    results[finished->key] = std::move(*finished->outcome);
    if (are_pieces && !results[finished->key].has_piece()) break;
  }
  choice_.probed.clear();
  co_return results;
}

os::Task<TrialResult> Workers::ask(Job job, const Trial& trial) {
  protocol::Query query = query_for(job.request, trial, settings_.credentials.token);
  query.set_work_ms(std::clamp<int64_t>(job.work / 1ms, 1, UINT32_MAX));
  query.set_is_cold(options_.is_cold);
  schedule::WorkerChoice choice = choice_;
  choice.favourite = job.worker;
  const os::Time began = real_.loop().now();
  const schedule::Scheduler::Answer answer = co_await scheduler_.ask(query, choice);
  auto result = format::parse<TrialResult>(answer.reply.body(), "a worker's answer");
  Json& piece = pieces_.emplace(job.request.first_step(), Json::object())->second;
  piece["first_step"] = job.request.first_step();
  piece["last_step"] = job.request.last_step();
  piece["worker"] = answer.worker.address();
  piece["machine"] = answer.worker.machine();
  piece["tries"] = answer.tries;
  piece["ms"] = (real_.loop().now() - began) / 1ms;
  piece["cpu_ms"] = result.cpu_us() / 1000;
  piece["times_ms"] = Json::parse(result.stage_times(), nullptr, false);
  co_return result;
}

}  // namespace tickrec::rerun
