#include "schedule/roster.hpp"

#include <cmath>

#include "os/scope.hpp"

namespace tickrec::schedule {

using namespace std::chrono_literals;

size_t how_many(const protocol::ListWorkers& request) {
  return request.most() == 0 ? kMostListed : std::min<size_t>(request.most(), kMostListed);
}

void Roster::hear(const WorkerLoad& worker) {
  if (worker.address().empty()) return;
  const os::Time measured = host_.loop.now() - std::chrono::milliseconds(worker.age_ms());
  Known news{std::hash<std::string>()(worker.address()), measured,
             expected_finish(worker, kUsualWork)};
  // Idle workers are few, so old news of one is worth more than fresh news of a busy one.
  const auto worth = [](const Known& any) {
    constexpr int kWeightOfSpeed = 4;
    return any.measured - kWeightOfSpeed * any.finish;
  };
  auto place = std::ranges::find_if(workers_, [&](const Known& any) {
    return any.hash == news.hash && any.load->address() == worker.address();
  });
  if (place != workers_.end()) {
    if (place->measured > measured) return;
  } else if (workers_.size() < kMostListed) {
    place = workers_.insert(place, {.load = std::make_unique<WorkerLoad>()});
  } else {
    place = std::ranges::min_element(workers_, {}, worth);
    if (worth(*place) > worth(news)) return;
  }
  news.load = std::move(place->load);
  *news.load = worker;
  *place = std::move(news);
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
  name(most, true, named);
}

protocol::ListWorkers::Reply Roster::list(const protocol::ListWorkers& request) {
  protocol::ListWorkers::Reply reply;
  name(how_many(request), !is_a_rush(), *reply.mutable_workers());
  return reply;
}

// It counts this call. Only the usual rate can say what is many, since that depends on the seeds.
bool Roster::is_a_rush() {
  constexpr std::chrono::duration<double> kJustNow = 500ms;
  constexpr std::chrono::duration<double> kLately = 30s;
  constexpr double kFewestCallers = 2.5;
  constexpr double kTimesTheUsual = 4;
  const os::Duration since = host_.loop.now() - std::exchange(last_called_, host_.loop.now());
  callers_just_now_ = callers_just_now_ * std::exp(-since / kJustNow) + 1;
  callers_lately_ = callers_lately_ * std::exp(-since / kLately) + 1;
  return callers_just_now_ > kFewestCallers &&
         callers_just_now_ / kJustNow.count() > kTimesTheUsual * callers_lately_ / kLately.count();
}

void Roster::name(size_t most, bool prefers_quick,
                  google::protobuf::RepeatedPtrField<WorkerLoad>& named) {
  // News does not age on the wire, so without this it could go round for ever.
  constexpr os::Duration kAgeOfAHop = 250ms;
  const os::Time now = host_.loop.now();
  std::erase_if(workers_, [&](const Known& any) { return now - any.measured > kLongestSilence; });
  std::vector<os::Duration> finishes;
  finishes.reserve(workers_.size());
  for (const Known& known : workers_) finishes.push_back(prefers_quick ? known.finish : 0s);
  for (const size_t place : most_promising_of(finishes, most, host_.random)) {
    WorkerLoad& worker = *named.Add() = *workers_[place].load;
    worker.set_age_ms((now - workers_[place].measured + kAgeOfAHop) / 1ms);
  }
}

os::Task<std::vector<WorkerLoad>> find_workers(os::Host& host, const protocol::Settings& settings,
                                               size_t most, std::vector<os::Address> contacting) {
  // The list is in memory, and a play cannot start without it.
  constexpr os::Duration kPatience = 50ms;
  protocol::ListWorkers request;
  request.set_most(most);
  os::Group<os::Address, protocol::ListWorkers::Reply> calls(host.loop);
  for (const os::Address& recorder : contacting)
    calls.add(recorder, protocol::call(host, recorder, request, protocol::Gateways::kTimeout));
  const os::Time deadline = host.loop.now() + protocol::Gateways::kPatience;
  while (auto first = co_await calls.next(deadline)) {
    if (first->outcome && !first->outcome->workers().empty())
      co_return std::vector(first->outcome->workers().begin(), first->outcome->workers().end());
  }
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
