#include "rerun/remote/patch_workers.hpp"

#include "base/limits.hpp"
#include "rerun/source/uploads.hpp"
#include "rerun/trial/batch.hpp"
#include "rerun/trial/remote_plays.hpp"
#include "schedule/roster.hpp"

namespace tickrec::rerun {
namespace {

os::Task<std::vector<protocol::WorkerLoad>> find(protocol::Settings settings, os::Host& host) {
  auto workers = co_await schedule::find_workers(host, settings, schedule::kMostListed);
  std::erase_if(workers, gives_older_verdicts);
  co_return workers;
}

// It has a host of its own, since any thread may ask for a query.
Bytes body_for(const Trial& trial, const protocol::Settings& settings) {
  const SharedBytes& build = trial.patched.value();
  const SharedBytes patch = trial.files ? pack_patch(build, trial.files.get()) : build;
  if (patch.size() <= limits::kMessageBytes - limits::kMiB) return Bytes(patch);
  os::RealHost real(settings.credentials);
  return Uploads(real, protocol::Gateways(real.host(), settings.gateways)).send(patch).list;
}

IntervalWorkers for_intervals(const Trial& trial, const protocol::Settings& settings,
                              const ClusterRecording& recording, const PatchWorkers& options) {
  IntervalWorkers workers{.credentials = settings.credentials,
                          .find = std::bind_front(find, settings),
                          .most_plays = options.most_plays};
  workers.query.set_token(settings.credentials.current_token());
  workers.query.set_urgency(options.urgency);
  workers.query.set_is_cold(options.is_cold);
  TrialRequest terms = request_for(recording, trial);
  terms.clear_check();
  workers.wrap = [terms](const IntervalPlay& play) {
    TrialRequest request = terms;
    request.set_first_step(play.first_step());
    request.set_last_step(play.ends().rbegin()->step());
    *request.mutable_intervals() = play;
    return request.SerializeAsString();
  };
  workers.unwrap = [](const Bytes& play) {
    return format::parse<TrialRequest>(play, "a play").intervals();
  };
  workers.read_reply = [](const Bytes& body) {
    return format::parse<TrialResult>(body, "a worker's answer").intervals();
  };
  if (options.account != nullptr)
    workers.on_dealt = std::bind_front(&PlayAccount::note_intervals, options.account);
  return workers;
}

ShareWorkers for_shares(const protocol::Settings& settings, const ClusterRecording& recording,
                        const PatchWorkers& options) {
  ShareWorkers workers{settings,
                       {.most_at_once = options.most_plays,
                        .is_able = std::not_fn(gives_older_verdicts),
                        .avoided_machines = options.avoided_machines,
                        .fills_lines = false}};
  workers.queries_for = [&recording, settings, is_cold = options.is_cold](const Trial& proof) {
    protocol::Query common = query_for(request_for(recording, proof), proof, settings);
    common.set_is_cold(is_cold);
    return [common = std::move(common)](Bytes share) {
      TrialRequest more;
      more.set_share(std::move(share));
      protocol::Query query = common;
      more.AppendToString(query.mutable_play());
      return query;
    };
  };
  workers.read_reply = [account = options.account](const schedule::Dealt& dealt, StepRange steps) {
    auto result = format::parse<TrialResult>(dealt.whole.value().body(), "a worker's answer");
    if (account != nullptr) account->note_whole(dealt, steps, result);
    return result.share();
  };
  return workers;
}

}  // namespace

void use_workers(Trial& trial, const protocol::Settings& settings,
                 const ClusterRecording& recording, const PatchWorkers& options) {
  trial.workers =
      std::make_shared<IntervalWorkers>(for_intervals(trial, settings, recording, options));
  if (options.takes_shares)
    trial.share_workers = std::make_shared<ShareWorkers>(for_shares(settings, recording, options));
}

protocol::Query query_for(const TrialRequest& request, const Trial& trial,
                          const protocol::Settings& settings) {
  protocol::Query query;
  query.set_play(request.SerializeAsString());
  if (trial.patched) query.set_body(body_for(trial, settings));
  query.set_token(settings.credentials.current_token());
  if (query.ByteSizeLong() > limits::kMessageBytes - limits::kKiB)
    fail(Cause::kUnavailable, "the patch is too large to send to a worker");
  return query;
}

bool gives_older_verdicts(const protocol::WorkerLoad& worker) {
  return worker.rules() < kVerdictRules;
}

}  // namespace tickrec::rerun
