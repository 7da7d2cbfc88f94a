#include "gateway/repair/dispatcher.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "base/log.hpp"
#include "gateway/index/timing.hpp"

namespace tickrec::gateway {
namespace {

// A recorder is given no further order, or no further batch, while it has this much in progress.
constexpr unsigned kOrdersAtOnce = 32;
constexpr uint64_t kLeastWindow = 16 * limits::kMiB;
constexpr uint64_t kMostWindow = 256 * limits::kMiB;
// Less says nothing of a speed.
constexpr uint64_t kBytesWorthTiming = 4 * limits::kMiB;
// Of the best rate: above the first, orders mostly wait for replies; below the second, for each
// other.
constexpr double kRateToGrow = 0.6;
constexpr double kRateToShrink = 0.4;
constexpr auto kWindowLife = 30s;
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
  return may_call && running_ < kOrdersInAll * host_.budget.pace() &&
         has_room({actor, Way::kOut}, batch);
}

bool Dispatcher::is_failing() const {
  const os::Time lately = host_.loop.now() - kGrace;
  return last_failed_ > lately && last_done_ < lately;
}

Dispatcher::Load Dispatcher::load_of(const Port& port) const {
  Load total;
  const auto found = loads_.find(port);
  if (found == loads_.end()) return total;
  for (const auto& [batch, load] : found->second) {
    total.orders += load.orders;
    total.bytes += load.bytes;
  }
  return total;
}

const Dispatcher::Window* Dispatcher::find_window(const Port& port) const {
  const auto found = windows_.find(port);
  const bool is_known =
      found != windows_.end() && host_.loop.now() < found->second.changed + kWindowLife;
  return is_known ? &found->second : nullptr;
}

uint64_t Dispatcher::window_of(const Port& port) const {
  const Window* window = find_window(port);
  return kLeastWindow + (window != nullptr ? window->bytes : 0);
}

bool Dispatcher::has_room(const Port& port, size_t batch) const {
  const Load own = load_of(port);
  const Load other = load_of({port.first, port.second == Way::kIn ? Way::kOut : Way::kIn});
  return own.orders + other.orders < kOrdersAtOnce &&
         (own.bytes < window_of(port) || loads_.at(port).contains(batch));
}

void Dispatcher::fit_window(const End& end, uint64_t bytes, os::Duration took) {
  const os::Time now = host_.loop.now();
  std::erase_if(windows_, [&](const auto& any) { return now >= any.second.changed + kWindowLife; });
  const bool was_in_use = 2 * load_of(end.port).bytes >= window_of(end.port);
  Window& window = windows_[end.port];
  window.changed = now;
  window.peers.insert(end.peer);
  const double rate =
      static_cast<double>(bytes) / std::chrono::duration<double>(took + 1ms).count();
  const double best = window.best_rates[end.kind] = std::max(window.best_rates[end.kind], rate);
  if (rate >= kRateToGrow * best && was_in_use)
    window.bytes = std::min(window.bytes + bytes, kMostWindow - kLeastWindow);
  if (rate < kRateToShrink * best) window.bytes -= std::min(window.bytes, bytes / 2);
}

// An order that outlasts this is made again, and carries on from what has already arrived.
os::Duration Dispatcher::time_for(const Burden& burden) {
  return 5s + 1ms * (burden.bytes / (4 * limits::kKiB));
}

Dispatcher::End Dispatcher::end_at(const Port& port, const Recorder& peer) const {
  const Window* window = find_window(port);
  return {port, peer.id, {peer.info.zone(), window == nullptr || !window->peers.contains(peer.id)}};
}

Dispatcher::Ends Dispatcher::take_on(const Burden& burden) {
  const os::Time now = host_.loop.now();
  if (connections_.is_full(now))
    std::erase_if(connected_until_, [&](const auto& any) { return any.second <= now; });
  if (std::exchange(connected_until_[burden.actor->id], now + kConnectionLife) <= now)
    connections_.spend(now, 1);
  ++running_;
  Ends ends{end_at({burden.actor->id, Way::kOut}, *burden.target)};
  if (burden.target != burden.actor)
    ends.push_back(end_at({burden.target->id, Way::kIn}, *burden.actor));
  for (const End& end : ends) {
    Load& load = loads_[end.port][burden.batch];
    ++load.orders;
    load.bytes = std::max(load.bytes, burden.bytes);
  }
  return ends;
}

os::Task<os::Outcome<>> Dispatcher::see_through(Ends ends, size_t batch, os::Task<uint64_t> order) {
  const os::Time began = host_.loop.now();
  os::Outcome<uint64_t> outcome = co_await os::attempt(std::move(order));
  for (const End& end : ends) {
    if (!outcome) windows_.erase(end.port);
    if (outcome && *outcome >= kBytesWorthTiming)
      fit_window(end, *outcome, host_.loop.now() - began);
    std::map<size_t, Load>& batches = loads_.at(end.port);
    if (--batches.at(batch).orders == 0) batches.erase(batch);
    if (batches.empty()) loads_.erase(end.port);
  }
  --running_;
  ++(outcome ? done_ : failed_);
  (outcome ? last_done_ : last_failed_) = host_.loop.now();
  if (!outcome && host_.loop.now() >= next_complaint_) {
    next_complaint_ = host_.loop.now() + 1s;
    log::warning("repair failed", "error", outcome.error().what(), "so_far", failed_);
  }
  if (!outcome) co_return outcome.error();
  co_return std::monostate();
}

void Retry::after_failure(os::Host& host) {
  ++attempt;
  not_before = host.loop.now() + backoff.next(host.random);
}

}  // namespace tickrec::gateway
