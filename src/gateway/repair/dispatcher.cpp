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

}  // namespace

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
  ++(outcome ? done_ : failed_);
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
