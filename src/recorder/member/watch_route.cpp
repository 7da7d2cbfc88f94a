#include "recorder/member/watch_route.hpp"

#include <ranges>

#include "ledger/timing.hpp"
#include "protocol/rpc.hpp"
#include "recorder/directory/roster.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// Each try of a dead relay costs a lease for a moment.
constexpr os::Duration kShunTime = 2min;
// After any failure. It is long enough to find out whether the keeper is silent.
constexpr os::Duration kDirectTime = 5s;
constexpr os::Duration kTimeForRelay = 200ms;
// Of a paced fleet, if all its watches fail.
constexpr size_t kMostGoingRound = 100;

}  // namespace

WatchRoute::WatchRoute(os::Host& host, const protocol::RecorderInfo& self,
                       const ledger::Client& client, uint64_t arcs, Followers followers,
                       std::function<size_t()> fleet_size)
    : host_(host),
      self_(self),
      arcs_(arcs),
      followers_(std::move(followers)),
      fleet_size_(std::move(fleet_size)),
      relay_(host, client, [this] { return fleet_size_() > kLargestUnpaced; }) {}

// Arcs are out of step with the delegates' stretches, so that few recorders are the last of both.
uint64_t WatchRoute::place_of(const os::Address& address) const {
  return key_of(address) + UINT64_MAX / 2 / arcs_;
}

uint64_t WatchRoute::arc_of(const os::Address& address) const {
  return place_of(address) / 2 / (UINT64_MAX / 2 / arcs_ + 1);
}

std::optional<os::Address> WatchRoute::choose_relay() {
  const os::Time now = host_.loop.now();
  std::erase_if(shunned_, [&](const auto& one) { return one.second <= now; });
  std::optional<os::Address> last;
  if (now < direct_until_) return last;
  if (now < relays_until_ && !shunned_.contains(self_.address())) last = self_.address();
  const std::vector<os::Address> followers = followers_();
  for (const os::Address& follower : followers | std::views::take(Roster::kFollowers)) {
    if (arc_of(follower) != arc() || place_of(follower) < place_of(self_.address())) break;
    if (!shunned_.contains(follower)) last = follower;
  }
  return last;
}

os::Task<ledger::RelayWatch::Reply> WatchRoute::call(os::Address keeper, ledger::Watch watch,
                                                     os::Duration timeout) {
  const std::optional<os::Address> relay = choose_relay();
  if (!relay || keeper == self_.address()) {
    ledger::RelayWatch::Reply direct;
    *direct.mutable_reply() = co_await protocol::call(host_, keeper, watch, timeout);
    co_return direct;
  }
  ledger::RelayWatch request;
  request.set_keeper(std::move(keeper));
  *request.mutable_watch() = std::move(watch);
  timeout += kTimeForRelay;
  os::Task<ledger::RelayWatch::Reply> relaying =
      *relay == self_.address() ? relay_.answer(request, host_.loop.now() + timeout)
                                : protocol::call(host_, *relay, request, timeout);
  auto relayed = co_await os::attempt(std::move(relaying));
  // If the relay does not hear the keeper, this recorder still may.
  if (relayed && (relayed->reply().has_known() || !relayed->other_keeper().empty()))
    co_return std::move(*relayed);
  if (!relayed) shunned_[*relay] = host_.loop.now() + kShunTime;
  const size_t size = fleet_size_();
  if (size <= kLargestUnpaced || host_.random.below(size) < kMostGoingRound) {
    direct_until_ = host_.loop.now() + kDirectTime;
  } else if (relayed) {
    fail(Cause::kUnavailable, "the keeper does not answer the relay");
  }
  co_return ledger::RelayWatch::Reply();
}

os::Task<ledger::RelayWatch::Reply> WatchRoute::answer(ledger::RelayWatch request,
                                                       os::Time gives_up) {
  relays_until_ = host_.loop.now() + 3 * ledger::kWatchPeriod;
  return relay_.answer(std::move(request), gives_up);
}

}  // namespace tickrec::recorder
