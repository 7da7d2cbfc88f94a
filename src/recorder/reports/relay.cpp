#include "recorder/reports/relay.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "format/compression.hpp"
#include "protocol/heartbeat.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// From all delegates together, until the gap is at its longest.
constexpr size_t kBundlesEachSecond = 32;
constexpr size_t kBundleBytes = limits::kMiB;
// A gateway that is only slow is waited for: to send again would make it slower.
constexpr os::Duration kTimeout = 2min;
// The replies of the other gateways do not wait for one that has had a bundle for this long.
constexpr os::Duration kLag = 1s;
// A sender asks again within a heartbeat.
constexpr os::Duration kMemory = 2 * protocol::kSlowestHeartbeat;
// Far more than a stretch has.
constexpr size_t kMostWaiting = 4096;

}  // namespace

os::Task<protocol::Relay::Reply> Relay::answer(protocol::Relay request) {
  forget_old();
  std::map<os::Address, std::shared_ptr<Parcel>> parcels;
  for (protocol::Relay::Parcel& given : *request.mutable_parcels())
    parcels[given.gateway()] = take(request.sender(), given);

  for (const os::Time deadline = host_.loop.now() + kLongestAnswer;;) {
    os::Time awaited_until = os::Time::min();
    for (const auto& [gateway, parcel] : parcels) {
      if (!parcel->delivery.pending()) continue;
      const os::Time sent = lines_.at(gateway).in_flight_since;
      awaited_until = std::max(awaited_until, std::min(sent, deadline - kLag) + kLag);
    }
    if (host_.loop.now() >= awaited_until) break;
    co_await changed_.wait_until(awaited_until);
  }
  protocol::Relay::Reply reply;
  for (const protocol::Relay::Parcel& given : request.parcels())
    *reply.add_deliveries() = parcels.at(given.gateway())->delivery;
  co_return reply;
}

std::shared_ptr<Relay::Parcel> Relay::take(const os::Address& sender,
                                           protocol::Relay::Parcel& given) {
  if (!lines_.contains(given.gateway()) && lines_.size() >= limits::kGateways)
    fail(Cause::kInvalid, "a cluster has up to {} gateways", limits::kGateways);
  Line& line = lines_.try_emplace(given.gateway(), host_.loop).first->second;
  if (line.waiting.size() >= kMostWaiting)
    fail(Cause::kUnavailable, "this recorder has too many reports to pass on");
  std::shared_ptr<Parcel>& parcel = line.latest[sender];
  if (parcel == nullptr || parcel->id != given.id()) {
    std::erase(line.waiting, parcel);
    parcel = std::make_shared<Parcel>(given.id(), std::move(*given.mutable_inventory()));
    parcel->delivery.set_pending(true);
    line.waiting.push_back(parcel);
    if (!std::exchange(line.is_running, true)) tasks_.spawn(run(given.gateway(), line));
  }
  if (given.urgent() && !parcel->inventory.empty()) {
    line.is_urgent = true;
    line.hurried.notify();
  }
  return parcel;
}

os::Duration Relay::gap() const {
  return std::min<os::Duration>(
      1ms * static_cast<int64_t>(1000 * delegates_.stretches() / kBundlesEachSecond),
      protocol::kLongestGathering);
}

os::Task<> Relay::run(os::Address gateway, Line& line) {
  while (!line.waiting.empty()) {
    const os::Time due = line.last_sent + gap();
    while (!line.is_urgent && host_.loop.now() < due) co_await line.hurried.wait_until(due);
    protocol::Bundle::Inventories bundled;
    std::vector<std::shared_ptr<Parcel>> sent;
    for (size_t bytes = 0; !line.waiting.empty() && bytes < kBundleBytes;
         line.waiting.pop_front()) {
      sent.push_back(line.waiting.front());
      bytes += sent.back()->inventory.size();
      bundled.add_inventories(std::exchange(sent.back()->inventory, {}));
    }
    line.is_urgent = !line.waiting.empty();
    line.last_sent = line.in_flight_since = host_.loop.now();
    changed_.notify();
    auto answered = co_await os::attempt(send(gateway, std::move(bundled)));
    line.in_flight_since = os::kNever;
    for (size_t place = 0; place < sent.size(); ++place) {
      protocol::Delivery& delivery = sent[place]->delivery;
      if (answered) {
        delivery = std::move(*answered->mutable_deliveries(static_cast<int>(place)));
      } else if (answered.error().cause() == Cause::kInvalid) {
        delivery.set_is_older(true);
      } else {
        delivery.set_failure(answered.error().what());
      }
      sent[place]->done_at = host_.loop.now();
    }
    changed_.notify();
  }
  line.is_running = false;
}

os::Task<protocol::Relay::Reply> Relay::send(os::Address gateway,
                                             protocol::Bundle::Inventories bundled) {
  protocol::Bundle bundle;
  bundle.set_inventories(format::compress(bundled.SerializeAsString()));
  const auto reply = co_await protocol::call(host_, gateway, bundle, kTimeout, os::Lane::kUpkeep);
  auto deliveries = format::parse<protocol::Relay::Reply>(
      format::decompress(reply.deliveries(), limits::kMessageBytes), "a reply");
  if (deliveries.deliveries_size() != bundled.inventories_size())
    fail(Cause::kUnavailable, "the gateway has not answered every report");
  co_return deliveries;
}

void Relay::forget_old() {
  const os::Time now = host_.loop.now();
  if (now < next_forgetting_) return;
  next_forgetting_ = now + protocol::kHeartbeat;
  for (auto& [gateway, line] : lines_) {
    std::erase_if(line.latest,
                  [&](const auto& entry) { return entry.second->done_at < now - kMemory; });
  }
  std::erase_if(lines_, [](const auto& entry) {
    return entry.second.latest.empty() && !entry.second.is_running;
  });
}

}  // namespace tickrec::recorder
