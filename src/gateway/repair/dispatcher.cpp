#include "gateway/repair/dispatcher.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "base/log.hpp"
#include "gateway/index/timing.hpp"

namespace tickrec::gateway {
namespace {

// A recorder is given no further order, or no further batch, while it has this much in progress.
constexpr unsigned kOrdersAtOnce = 32;
constexpr uint64_t kBytesAtOnce = 16 * limits::kMiB;
constexpr double kOrdersInAll = 512;  // At the whole pace.
constexpr auto kConnectionLife = 30s;

}  // namespace

Dispatcher::Dispatcher(os::Host& host)
    : host_(host),
      connections_(host.timings.connections_per_second, host.timings.connections_in_reserve) {}

bool Dispatcher::may_order(const RecorderId& actor, size_t batch) const {
  const os::Time now = host_.loop.now();
  const auto connected = connected_until_.find(actor);
  const bool may_call = (connected != connected_until_.end() && now < connected->second) ||
                        connections_.ready_at() <= now;
  return may_call && running_ < kOrdersInAll * host_.budget.pace() && has_room(actor, batch);
}

bool Dispatcher::is_failing() const {
  const os::Time lately = host_.loop.now() - kGrace;
  return last_failed_ > lately && last_done_ < lately;
}

bool Dispatcher::has_room(const RecorderId& recorder, size_t batch) const {
  const auto found = loads_.find(recorder);
  if (found == loads_.end()) return true;
  Load total;
  for (const auto& [other, load] : found->second) {
    total.orders += load.orders;
    total.bytes += load.bytes;
  }
  return total.orders < kOrdersAtOnce &&
         (total.bytes < kBytesAtOnce || found->second.contains(batch));
}

// An order that outlasts this is made again, and carries on from what has already arrived.
os::Duration Dispatcher::time_for(const Burden& burden) {
  return 5s + 1ms * (burden.bytes / (4 * limits::kKiB));
}

std::set<RecorderId> Dispatcher::take_on(const Burden& burden) {
  const os::Time now = host_.loop.now();
  if (connections_.is_full(now))
    std::erase_if(connected_until_, [&](const auto& any) { return any.second <= now; });
  if (std::exchange(connected_until_[burden.actor->id], now + kConnectionLife) <= now)
    connections_.spend(now, 1);
  ++running_;
  std::set<RecorderId> recorders{burden.actor->id, burden.target->id};
  for (const RecorderId& recorder : recorders) {
    Load& load = loads_[recorder][burden.batch];
    ++load.orders;
    load.bytes = std::max(load.bytes, burden.bytes);
  }
  return recorders;
}

os::Task<os::Outcome<>> Dispatcher::see_through(std::set<RecorderId> recorders, size_t batch,
                                                os::Task<> order) {
  const os::Outcome<> outcome = co_await os::attempt(std::move(order));
  for (const RecorderId& recorder : recorders) {
    std::map<size_t, Load>& batches = loads_.at(recorder);
    if (--batches.at(batch).orders == 0) batches.erase(batch);
    if (batches.empty()) loads_.erase(recorder);
  }
  --running_;
  ++(outcome ? done_ : failed_);
  (outcome ? last_done_ : last_failed_) = host_.loop.now();
  if (!outcome && host_.loop.now() >= next_complaint_) {
    next_complaint_ = host_.loop.now() + 1s;
    log::warning("repair failed", "error", outcome.error().what(), "so_far", failed_);
  }
  co_return outcome;
}

void Retry::after_failure(os::Host& host) {
  ++attempt;
  not_before = host.loop.now() + backoff.next(host.random);
}

}  // namespace tickrec::gateway
