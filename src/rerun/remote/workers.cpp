#include "rerun/remote/workers.hpp"

#include "os/detector.hpp"
#include "rerun/remote/window_job.hpp"
#include "rerun/replay/opening.hpp"
#include "schedule/roster.hpp"

namespace tickrec::rerun {
namespace {

using namespace std::chrono_literals;
using protocol::WorkerLoad;

// A worker has a limit of its own, and says so. This leaves it time for a wait in its queue too.
constexpr os::Duration kTimeout = 30min;
constexpr int kPlaysInAProof = 50;
// With so many intervals to play, a patch gains more from being split than from one worker's cache.
constexpr uint64_t kIntervalsWorthSplitting = 3;

// For a server that has not yet said where it is. None if its host tells no workers apart.
std::set<std::string> machines_at(const os::Address& server,
                                  const std::vector<WorkerLoad>& workers) {
  const auto host_of = [](std::string_view address) {
    return address.substr(0, address.rfind(':'));
  };
  std::set<std::string> machines;
  for (const WorkerLoad& worker : workers) {
    if (host_of(worker.address()) == host_of(server)) machines.insert(worker.machine());
  }
  return machines.size() == 1 ? machines : std::set<std::string>();
}

bool may_play_many_intervals(const Recording& recording, const Trial& trial) {
  const Step first = trial.first_step_is_chosen ? trial.steps.first : Step(0);
  return trial.patched && trial.steps.last - first >=
                              kIntervalsWorthSplitting * steps_between_stones(recording.session());
}

Summary summary_in(const TrialResult& result) {
  if (result.conclusion() > static_cast<uint32_t>(Conclusion::kInconclusive))
    fail(Cause::kUnavailable, "the worker is of a later release");
  return {Json::parse(result.json()), result.text(), static_cast<Conclusion>(result.conclusion())};
}

}  // namespace

Workers::Workers(os::RealHost& real, const protocol::Settings& settings, Options options)
    : real_(real),
      settings_(settings),
      options_(std::move(options)),
      scheduler_(real.host()),
      choice_{.workers = [this] { return listed_; }, .timeout = kTimeout, .waits = false},
      finding_(real.loop()) {
  finding_.add(true, find_and_probe());
}

os::Task<> Workers::find_and_probe() {
  std::vector<WorkerLoad> found = co_await schedule::find_workers(
      real_.host(), settings_, schedule::kUsuallyListed, options_.contacting);
  std::erase_if(found, gives_older_verdicts);
  listed_ = found;
  std::vector<WorkerLoad> probed = co_await scheduler_.probe_first(found);
  std::erase_if(listed_, [this](const WorkerLoad& worker) {
    return real_.host().detector.health(worker.address()) == os::Health::kSilent;
  });
  std::erase_if(probed, gives_older_verdicts);
  choice_.probed = std::move(probed);
}

// The room's machine may be packing this window, and the holders are about to send it.
void Workers::leave_out_busy_machines(const ClusterRecording& recording) {
  std::set<std::string>& avoided = choice_.avoided_machines = {recording.session().machine()};
  for (const protocol::RecorderInfo& holder : recording.located().holders()) {
    avoided.insert(holder.machine());
    if (holder.machine().empty()) avoided.merge(machines_at(holder.address(), listed_));
  }
  const auto is_avoided = [&](const WorkerLoad& worker) {
    return avoided.contains(worker.machine());
  };
  if (!std::ranges::all_of(listed_, is_avoided)) std::erase_if(choice_.probed, is_avoided);
}

std::optional<Summary> Workers::run(ClusterRecording& recording, const Trial& trial,
                                    const Coordinate& coordinate) {
  StageTimes times = trial.stage_times.value_or(StageTimes());
  times.end("locate");
  if (auto finished = real_.run(finding_.next())) *finished->outcome;
  times.end("probe");
  if (listed_.empty()) return std::nullopt;
  leave_out_busy_machines(recording);
  account_.emplace(real_.loop().now() - times.total());
  std::optional<Summary> summary;
  try {
    if (!trial.patched && !trial.check) summary = run_in_segments(recording, trial);
    if (trial.prove || may_play_many_intervals(recording, trial))
      summary = run_spread(recording, trial, coordinate);
    if (!summary) summary = run_whole(recording, trial);
  } catch (const Error& error) {
    if (!schedule::is_workers_own(error)) throw;
    trouble_ = error.what();
    return std::nullopt;
  }
  times.end("workers");
  summary->json["times_ms"] = times.json();
  account_->add_to(summary->json);
  return summary;
}

// Nothing if only a play in one piece can give the verdict.
std::optional<Summary> Workers::run_in_segments(ClusterRecording& recording, const Trial& trial) {
  const WindowJob window(recording, trial, options_.most_pieces);
  protocol::Query query;
  query.set_token(settings_.credentials.current_token());
  query.set_is_cold(options_.is_cold);
  const schedule::Dealt dealt = real_.run(scheduler_.deal(query, window.job(), choice_));
  choice_.probed.clear();
  if (dealt.whole) return summary_in(note_whole(dealt, trial.steps));
  account_->note_segments(dealt, window.bounds());
  const std::optional<Report> report = window.join(dealt.segments);
  return report ? std::optional(summarize(*report)) : std::nullopt;
}

std::optional<Summary> Workers::run_spread(ClusterRecording& recording, Trial trial,
                                           const Coordinate& coordinate) {
  size_t slots = 0;
  for (const WorkerLoad& worker : listed_) slots += worker.slots();
  if (std::min(slots, options_.most_pieces) < 2) return std::nullopt;
  use_workers(trial, settings_, recording,
              {.most_plays = options_.most_pieces,
               .is_cold = options_.is_cold,
               .avoided_machines = choice_.avoided_machines,
               .account = &*account_});
  schedule::Dealt own{{{.sent = real_.loop().now()}}};
  Summary summary = coordinate ? coordinate(trial) : summarize(run_trial(recording, trial));
  if (trial.prove) {
    own.plays[0].worker.set_address(os::Address(schedule::OwnCores::kAddress));
    own.plays[0].ended = real_.loop().now();
    account_->note_whole(own, trial.steps, {});
  }
  return summary;
}

Summary Workers::run_whole(ClusterRecording& recording, const Trial& trial) {
  const int plays = trial.prove ? kPlaysInAProof : trial.patched ? 2 : 1;
  const os::Duration work =
      time_to_open(recording, trial.steps) + plays * recording.time_to_play(trial.steps.count());
  protocol::Query query = query_for(request_for(recording, trial), trial, settings_);
  query.set_work_ms(std::clamp<int64_t>(work / 1ms, 1, UINT32_MAX));
  query.set_is_cold(options_.is_cold);
  if (trial.prove) query.set_urgency(protocol::Query::BATCH);
  const schedule::Dealt dealt =
      real_.run(scheduler_.deal(query, schedule::in_one_piece(query), choice_));
  return summary_in(note_whole(dealt, trial.steps));
}

TrialResult Workers::note_whole(const schedule::Dealt& dealt, StepRange steps) {
  if (!dealt.whole) fail(Cause::kUnavailable, "a worker gave no answer");
  auto result = format::parse<TrialResult>(dealt.whole->body(), "a worker's answer");
  account_->note_whole(dealt, steps, result);
  return result;
}

}  // namespace tickrec::rerun
