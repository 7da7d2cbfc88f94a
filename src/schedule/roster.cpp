#include "schedule/roster.hpp"

namespace tickrec::schedule {

using namespace std::chrono_literals;

size_t how_many(const protocol::ListWorkers& request) {
  return request.most() == 0 ? kMostListed : std::min<size_t>(request.most(), kMostListed);
}

void Roster::hear(const WorkerLoad& worker) {
  if (worker.address().empty()) return;
  const os::Time measured = host_.loop.now() - std::chrono::milliseconds(worker.age_ms());
  const auto [known, is_new] = workers_.try_emplace(worker.address());
  if (is_new || known->second.measured <= measured) known->second = {worker, measured};
  if (workers_.size() <= kMostListed) return;
  // Idle workers are few, so old news of one is worth more than fresh news of a busy one.
  constexpr int kWeightOfSpeed = 4;
  workers_.erase(std::ranges::min_element(workers_, {}, [&](const auto& any) {
    return any.second.measured - kWeightOfSpeed * expected_finish(any.second.load, kUsualWork);
  }));
}

void Roster::hear(const google::protobuf::RepeatedPtrField<WorkerLoad>& workers) {
  for (const WorkerLoad& worker : workers) hear(worker);
}

protocol::Enlist::Reply Roster::exchange(const protocol::Enlist& request) {
  hear(request.load());
  hear(request.others());
  protocol::Enlist::Reply reply;
  name_some(kPassedOn, *reply.mutable_others());
  return reply;
}

void Roster::name_some(size_t most, google::protobuf::RepeatedPtrField<WorkerLoad>& named) {
  // News does not age on the wire, so without this it could go round for ever.
  constexpr os::Duration kAgeOfAHop = 250ms;
  const os::Time now = host_.loop.now();
  std::erase_if(workers_,
                [&](const auto& any) { return now - any.second.measured > kLongestSilence; });
  std::vector<WorkerLoad> all;
  all.reserve(workers_.size());
  for (const auto& [address, known] : workers_)
    all.emplace_back(known.load).set_age_ms((now - known.measured + kAgeOfAHop) / 1ms);
  for (WorkerLoad& worker : most_promising(std::move(all), most, host_.random))
    named.Add(std::move(worker));
}

os::Task<std::vector<WorkerLoad>> find_workers(os::Host& host, const protocol::Settings& settings,
                                               size_t most) {
  // The list is in memory, and a play cannot start without it.
  constexpr os::Duration kPatience = 50ms;
  protocol::ListWorkers request;
  request.set_most(most);
  const std::array sources{&settings.recorders, &settings.gateways};
  for (const std::vector<os::Address>* addresses : sources) {
    protocol::Gateways any(host, *addresses);
    auto listed = co_await os::attempt(any.call(request, protocol::Gateways::kTimeout, kPatience));
    if (!listed && listed.error().cause() == Cause::kDenied) throw Error(listed.error());
    if (listed && !listed->workers().empty())
      co_return std::vector(listed->workers().begin(), listed->workers().end());
  }
  co_return std::vector<WorkerLoad>();
}

}  // namespace tickrec::schedule
