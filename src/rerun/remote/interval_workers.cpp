#include "rerun/remote/interval_workers.hpp"

#include "rerun/trial/batch.hpp"
#include "schedule/roster.hpp"

namespace tickrec::rerun {
namespace {

os::Task<std::vector<protocol::WorkerLoad>> find(protocol::Settings settings, os::Host& host) {
  auto workers = co_await schedule::find_workers(host, settings, schedule::kMostListed);
  std::erase_if(workers, [](const auto& worker) { return worker.rules() < kVerdictRules; });
  co_return workers;
}

}  // namespace

std::shared_ptr<IntervalWorkers> interval_workers(const protocol::Settings& settings,
                                                  const ClusterRecording& recording,
                                                  const Trial& trial, schedule::Urgency urgency) {
  IntervalWorkers workers{.credentials = settings.credentials,
                          .find = std::bind_front(find, settings)};
  workers.query.set_token(settings.credentials.token);
  workers.query.set_urgency(urgency);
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
  return std::make_shared<IntervalWorkers>(std::move(workers));
}

}  // namespace tickrec::rerun
