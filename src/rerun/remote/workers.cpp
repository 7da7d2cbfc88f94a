#include "rerun/remote/workers.hpp"

#include "base/limits.hpp"
#include "base/text.hpp"
#include "os/detector.hpp"
#include "rerun/remote/interval_workers.hpp"
#include "rerun/remote/window_job.hpp"
#include "rerun/replay/opening.hpp"
#include "rerun/trial/batch.hpp"
#include "schedule/roster.hpp"

namespace tickrec::rerun {
namespace {

using namespace std::chrono_literals;
using protocol::WorkerLoad;

// A worker has a limit of its own, and says so. This leaves it time for a wait in its queue too.
constexpr os::Duration kTimeout = 30min;
constexpr int kPlaysInAProof = 50;
// A share of a proof plays for about this long, so that others get their turns (rule 43). But each
// must link the patch anew, and that may take only a part of its time.
constexpr os::Duration kTimeForAShare = 2s;
constexpr os::Duration kTimeToLinkByte = 100ns;
constexpr int kPlayForEachOpening = 4;
// With so many intervals to play, a patch gains more from being split than from one worker's cache.
constexpr uint64_t kIntervalsWorthSplitting = 3;

bool gives_older_verdicts(const WorkerLoad& worker) { return worker.rules() < kVerdictRules; }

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

protocol::Query query_for(const TrialRequest& request, const Trial& trial,
                          const std::string& token) {
  protocol::Query query;
  query.set_play(request.SerializeAsString());
  query.set_token(token);
  if (trial.patched) query.set_body(pack_patch(*trial.patched, trial.files.get()));
  if (query.ByteSizeLong() > limits::kMessageBytes - limits::kKiB)
    fail(Cause::kUnavailable, "the patch is too large to send to a worker");
  return query;
}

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

std::optional<Summary> Workers::run(ClusterRecording& recording, const Trial& trial) {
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
      summary = run_spread(recording, trial);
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
  query.set_token(settings_.credentials.token);
  query.set_is_cold(options_.is_cold);
  const schedule::Dealt dealt = real_.run(scheduler_.deal(query, window.job(), choice_));
  choice_.probed.clear();
  if (dealt.whole) return summary_in(note_whole(dealt, trial.steps));
  account_->note_segments(dealt, window.bounds());
  const std::optional<Report> report = window.join(dealt.segments);
  return report ? std::optional(summarize(*report)) : std::nullopt;
}

std::optional<Summary> Workers::run_spread(ClusterRecording& recording, Trial proof) {
  schedule::Crew crew(real_.host(), settings_,
                      {.most_at_once = options_.most_pieces,
                       .is_able = std::not_fn(gives_older_verdicts),
                       .avoided_machines = choice_.avoided_machines});
  size_t slots = 0;
  for (const WorkerLoad& worker : listed_) slots += worker.slots();
  if (std::min(slots, options_.most_pieces) < 2) return std::nullopt;
  if (proof.prove) real_.run(crew.gather());
  const os::Duration opening = time_to_open(recording, proof.steps) +
                               kTimeToLinkByte * (proof.patched ? proof.patched->size() : 0);
  const auto play = [&](const std::vector<Elsewhere::Share>& shares) {
    return play_shares(crew, recording, proof, shares, opening);
  };
  const os::Duration time_for_a_share = std::max(kTimeForAShare, kPlayForEachOpening * opening);
  proof.elsewhere = {crew.slots(),
                     std::max<uint64_t>(time_for_a_share / recording.time_to_play(1), 1), play};
  const auto workers = interval_workers(settings_, recording, proof, protocol::Query::PERSON);
  workers->query.set_is_cold(options_.is_cold);
  workers->most_plays = options_.most_pieces;
  workers->on_dealt = std::bind_front(&PlayAccount::note_intervals, &*account_);
  proof.workers = workers;
  return summarize(run_trial(recording, proof));
}

Summary Workers::run_whole(ClusterRecording& recording, const Trial& trial) {
  const int plays = trial.prove ? kPlaysInAProof : trial.patched ? 2 : 1;
  const os::Duration work =
      time_to_open(recording, trial.steps) + plays * recording.time_to_play(trial.steps.count());
  protocol::Query query =
      query_for(request_for(recording, trial), trial, settings_.credentials.token);
  query.set_work_ms(std::clamp<int64_t>(work / 1ms, 1, UINT32_MAX));
  query.set_is_cold(options_.is_cold);
  if (trial.prove) query.set_urgency(protocol::Query::BATCH);
  const schedule::Dealt dealt =
      real_.run(scheduler_.deal(query, schedule::in_one_piece(query), choice_));
  return summary_in(note_whole(dealt, trial.steps));
}

std::vector<Bytes> Workers::play_shares(schedule::Crew& crew, const ClusterRecording& recording,
                                        const Trial& proof,
                                        const std::vector<Elsewhere::Share>& shares,
                                        os::Duration opening) {
  std::vector<Bytes> answers(shares.size());
  schedule::Crew::Errands errands;
  for (const Elsewhere::Share& share : shares)
    errands.work.push_back(opening + recording.time_to_play(share.steps));
  errands.query = [&, request = request_for(recording, proof)](size_t place) mutable {
    request.set_share(shares[place].request);
    protocol::Query query = query_for(request, proof, settings_.credentials.token);
    query.set_is_cold(options_.is_cold);
    return query;
  };
  errands.take = [&](size_t place, const schedule::Dealt& dealt) {
    answers[place] = note_whole(dealt, proof.steps).share();
  };
  const std::map<size_t, Error> failed = real_.run(crew.run(std::move(errands)));
  for (const auto& [place, error] : failed) {
    if (!schedule::is_workers_own(error)) throw Error(error);
  }
  if (!failed.empty() && proof.announce) {
    proof.announce(fmt::format("Some plays are played here, since {}.",
                               printable(failed.begin()->second.what())));
  }
  return answers;
}

TrialResult Workers::note_whole(const schedule::Dealt& dealt, StepRange steps) {
  if (!dealt.whole) fail(Cause::kUnavailable, "a worker gave no answer");
  auto result = format::parse<TrialResult>(dealt.whole->body(), "a worker's answer");
  account_->note_whole(dealt, steps, result);
  return result;
}

}  // namespace tickrec::rerun
