#include "recorder/reports/courier.hpp"

#include <algorithm>

#include "protocol/heartbeat.hpp"
#include "recorder/reports/relay.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::Delivery;
using protocol::Inventory;

// A gateway that is only slow is waited for: to send again would make it slower.
constexpr os::Duration kDirectTimeout = 2min;
constexpr os::Duration kRelayTimeout = Relay::kLongestAnswer + 1500ms;
// For the other gateways' inventories of the same moment, which may have to read a report first.
constexpr os::Duration kBoarding = 20ms;
constexpr os::Duration kDirectTime = 1min;
// On average, while the delegate cannot reach a gateway. Usually it is down, and when it comes back
// few are calling it.
constexpr os::Duration kDirectTryPause = 20s;
// With more, that grows as the fleet does, so a gateway that is overloaded gets no more such calls.
constexpr size_t kStretchesOfAThousand = 32;
constexpr os::Duration kLookPeriod = 250ms;

}  // namespace

Courier::Courier(os::Host& host, Delegates& delegates, os::Address self)
    : host_(host),
      delegates_(delegates),
      self_(std::move(self)),
      changed_(host.loop),
      tasks_(host.loop) {
  tasks_.spawn(keep_calling());
}

bool Courier::is_direct(const os::Address& gateway) const {
  const auto way = ways_.find(gateway);
  return delegates_.stretches() == 0 ||
         (way != ways_.end() && host_.loop.now() < way->second.direct_until);
}

void Courier::go_directly(const os::Address& gateway) {
  os::Time& until = ways_[gateway].direct_until;
  until = std::max(until, host_.loop.now() + kDirectTime);
  changed_.notify();
}

void Courier::hurry() {
  bool is_any_held = false;
  for (auto& [gateway, way] : ways_) {
    if (!way.parcel || way.parcel->urgent()) continue;
    way.parcel->set_urgent(true);
    way.due = host_.loop.now();
    is_any_held = true;
  }
  if (!is_any_held) return;
  tasks_.cancel();
  tasks_.spawn(keep_calling());
}

// Each recorder has times of its own, or a delegate would get all its calls at once.
os::Time Courier::next_departure(os::Duration period) const {
  const os::Time now = host_.loop.now();
  const os::Duration phase(static_cast<int64_t>(key_of(self_) % period.count()));
  return now + period - (now.time_since_epoch() + phase) % period;
}

os::Task<Inventory::Reply> Courier::deliver(os::Address gateway, const Inventory& inventory,
                                            bool urgent) {
  const std::optional<Delivery> delivery =
      co_await send_through_delegate(gateway, inventory, urgent);
  if (!delivery || delivery->is_older()) co_return co_await send_directly(gateway, inventory);
  const os::Time now = host_.loop.now();
  os::Time& direct_try = ways_[gateway].direct_try;
  if (delivery->has_reply()) {
    direct_try = os::kNever;
    co_return format::parse<Inventory::Reply>(delivery->reply(), "a reply");
  }
  const bool is_time_to_try = now >= direct_try;
  if (is_time_to_try || direct_try == os::kNever) {
    const auto side =
        static_cast<int>(std::max<size_t>(delegates_.stretches() / kStretchesOfAThousand, 1));
    direct_try = now + kDirectTryPause / 2 + host_.random.up_to(side * side * kDirectTryPause);
  }
  if (!is_time_to_try) fail(Cause::kUnavailable, "{}", delivery->failure());
  Inventory::Reply reply = co_await send_directly(gateway, inventory);
  go_directly(gateway);
  co_return reply;
}

// Nothing, if it must go directly after all.
os::Task<std::optional<Delivery>> Courier::send_through_delegate(os::Address gateway,
                                                                 const Inventory& inventory,
                                                                 bool urgent) {
  if (is_direct(gateway)) co_return std::nullopt;
  Way& way = ways_[gateway];
  protocol::Relay::Parcel& parcel = way.parcel.emplace();
  parcel.set_gateway(gateway);
  parcel.set_inventory(inventory.SerializeAsString());
  parcel.set_id(inventory.boot() + ++parcels_);
  parcel.set_urgent(urgent);
  way.delivery.reset();
  way.due = host_.loop.now() + kBoarding;
  way.asking.reset();
  way.heartbeat = protocol::heartbeat_of(inventory);
  changed_.notify();
  while (!way.delivery && !is_direct(gateway)) co_await changed_.wait_for(protocol::kHeartbeat);
  way.parcel.reset();
  way.due = os::kNever;
  co_return std::exchange(way.delivery, {});
}

os::Task<Inventory::Reply> Courier::send_directly(os::Address gateway, const Inventory& inventory) {
  auto reply = co_await os::attempt(
      protocol::call(host_, gateway, inventory, kDirectTimeout, os::Lane::kUpkeep));
  // An older gateway says nothing of workers. Once it has stopped, it may come back upgraded.
  os::Time& until = ways_[gateway].direct_until;
  if (reply && !reply->has_workers()) {
    until = os::kNever;
  } else if (!reply || until == os::kNever) {
    until = os::Time::min();
  }
  co_return std::move(*reply);
}

os::Task<> Courier::keep_calling() {
  for (;;) {
    os::Time due = os::kNever;
    for (const auto& [gateway, way] : ways_) due = std::min(due, way.due);
    if (host_.loop.now() < due) {
      co_await changed_.wait_until(due);
    } else if (std::optional<os::Address> delegate = delegates_.current()) {
      co_await call(std::move(*delegate));
    } else {
      co_await delegates_.changed().wait_for(kLookPeriod);
    }
  }
}

os::Task<> Courier::call(os::Address delegate) {
  protocol::Relay request;
  request.set_sender(self_);
  for (const auto& [gateway, way] : ways_) {
    if (way.parcel) *request.add_parcels() = *way.parcel;
  }
  const os::Time sent = host_.loop.now();
  const os::Duration timeout = host_.detector.patience(delegate, kRelayTimeout);
  auto reply =
      co_await os::attempt(protocol::call(host_, delegate, request, timeout, os::Lane::kUpkeep));
  const bool has_failed = !reply || reply->deliveries_size() != request.parcels_size();
  if (has_failed) delegates_.failed(delegate);
  for (int place = 0; place < request.parcels_size(); ++place) {
    const auto found = ways_.find(request.parcels(place).gateway());
    if (found == ways_.end()) continue;
    Way& way = found->second;
    if (!way.parcel || way.parcel->id() != request.parcels(place).id()) continue;
    if (has_failed && delegate == self_) {
      go_directly(found->first);  // It cannot even call its own address.
    } else if (!has_failed && reply->deliveries(place).pending()) {
      way.due = sent + std::min(way.asking.next(host_.random), way.heartbeat + kLookPeriod);
    } else if (!has_failed) {
      way.delivery = std::move(*reply->mutable_deliveries(place));
      way.parcel.reset();
      way.due = os::kNever;
    }
  }
  changed_.notify();
}

}  // namespace tickrec::recorder
