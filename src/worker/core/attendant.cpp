#include "worker/core/attendant.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "os/address.hpp"
#include "protocol/heartbeat.hpp"

namespace tickrec::worker {
namespace {

using namespace std::chrono_literals;
using protocol::Attend;
using protocol::kHeartbeat;

constexpr os::Duration kAttendTimeout = 2s;
constexpr os::Duration kEnlistTimeout = 5s;
constexpr os::Duration kLongestSilence = 10s;
// For a worker that has just started or woken to hear of revocations.
constexpr os::Duration kLongestCatchUp = 3 * kHeartbeat;
// A recorder that has failed is not gone back to on another's word.
constexpr os::Duration kShunTime = 10s;
// While a cluster is being upgraded, between looks for a server that has been.
constexpr os::Duration kOlderPause = 5s;
constexpr size_t kSeedsBeforeGateway = 4;
constexpr size_t kFewSeeds = 16;
constexpr os::Duration kLongestPauseInCrowd = 24s;
// For the recorder of its own machine, which may be starting too.
constexpr os::Duration kTimeForOwnRecorder = 2s;

}  // namespace

Attendant::Attendant(os::Host& host, protocol::Gatekeeper& gatekeeper, protocol::Gateways& gateways,
                     const protocol::Settings& settings,
                     std::function<protocol::WorkerState()> state)
    : host_(host),
      gatekeeper_(gatekeeper),
      gateways_(gateways),
      seeds_(settings.recorders),
      configured_(settings.gateways),
      state_(std::move(state)),
      turn_(host.random() / 2),
      hearing_(host.loop),
      tasks_(host.loop) {
  if (!seeds_.empty() || !configured_.empty()) tasks_.spawn(keep_attending());
}

bool Attendant::is_cut_off() const { return gateway_heard_ < host_.loop.now() - kLongestSilence; }

os::Task<> Attendant::require_in_touch() {
  const auto is_in_touch = [this] { return heard_ >= host_.loop.now() - kLongestSilence; };
  if (!is_in_touch()) co_await hearing_.wait_for(kLongestCatchUp);
  if (!is_in_touch())
    fail(Cause::kUnavailable,
         "this worker hears no gateway or recorder, so it cannot check tokens");
}

os::Task<> Attendant::keep_attending() {
  protocol::Backoff backoff(50ms, kHeartbeat);
  protocol::Backoff crowded(kAttendTimeout, kLongestPauseInCrowd);
  for (Contact contact = next_contact();;) {
    const os::Time called = host_.loop.now();
    Attend request;
    *request.mutable_worker() = state_();
    request.set_is_first_contact(contact.is_first);
    auto reply =
        co_await os::attempt(protocol::call(host_, contact.address, request, kAttendTimeout));
    if (!reply) {
      log::debug("not attended to", "at", contact.address, "why", reply.error().what());
      std::erase_if(shunned_, [this](const auto& any) { return !is_shunned(any.first); });
      shunned_[contact.address] = host_.loop.now() + kShunTime;
      const bool is_older = reply.error().cause() == Cause::kInvalid;
      if (is_older && fallbacks_.empty()) {
        std::set<os::Address> all = named_;
        all.insert(configured_.begin(), configured_.end());
        enlist_with(all);
        co_await os::sleep(host_.loop, has_heard_gateway() ? kOlderPause : kHeartbeat);
      } else {
        // Thousands may be starting together, and a silent seed has too many of them (rule 39).
        const bool is_crowd = contact.is_first && seeds_.size() > kFewSeeds &&
                              host_.loop.now() >= called + kAttendTimeout;
        const os::Duration pause = (is_crowd ? crowded : backoff).next(host_.random);
        co_await os::sleep(host_.loop, pause);
      }
      contact = next_contact();
      continue;
    }
    hear(*reply);
    const bool was_first = std::exchange(contact.is_first, false);
    const bool moves = !reply->better().empty() && !is_shunned(reply->better());
    if (moves) contact.address = reply->better();
    if (moves || (was_first && !reply->better().empty())) {
      co_await backoff.wait(host_);
      continue;
    }
    backoff.reset();
    crowded.reset();
    first_contacts_ = 0;
    co_await os::sleep(host_.loop, protocol::heartbeat_of(*reply));
  }
}

Attendant::Contact Attendant::next_contact() {
  // A large fleet's workers would be half of the seeds' callers. Its recorders mostly use one port.
  if (seeds_.size() > kFewSeeds && heard_ == os::Time::min() &&
      host_.loop.now() < started_ + kTimeForOwnRecorder) {
    const std::string own_host = os::split_address(state_().load().address()).host;
    return {os::join_address({own_host, os::split_address(seeds_.front()).port}), true};
  }
  if (!fallbacks_.empty()) {
    Contact contact{std::move(fallbacks_.front())};
    fallbacks_.pop_front();
    return contact;
  }
  const std::vector<os::Address>& gateways = gateways_.addresses();
  const size_t round = std::min(seeds_.size(), kSeedsBeforeGateway) + 1;
  if (++first_contacts_ % round == 0 && !gateways.empty())
    return {gateways[host_.random.below(gateways.size())], true};
  return {seeds_[turn_++ % seeds_.size()], true};
}

bool Attendant::is_shunned(const os::Address& address) const {
  const auto found = shunned_.find(address);
  return found != shunned_.end() && host_.loop.now() < found->second;
}

void Attendant::hear(const Attend::Reply& reply) {
  hear_of_cluster(reply);
  if (!reply.fallbacks().empty())
    fallbacks_.assign(reply.fallbacks().begin(), reply.fallbacks().end());
  enlist_with({reply.enlist_with().begin(), reply.enlist_with().end()});
}

template <typename Reply>
void Attendant::hear_of_cluster(const Reply& reply) {
  for (const std::string& token : reply.revoked_tokens()) gatekeeper_.revoke(token);
  for (const Bytes& digest : reply.revoked_certificates()) host_.network.distrust(digest);
  gatekeeper_.hear_agreed_time(reply.agreed_unix_ms());
  heard_ = host_.loop.now();
  hearing_.notify();
  if (reply.gateways().empty()) return;
  gateway_heard_ = heard_;
  named_ = {reply.gateways().begin(), reply.gateways().end()};
  // Every gateway of its settings may have been retired.
  std::vector<os::Address> addresses = configured_;
  if (std::ranges::none_of(configured_, [this](const auto& any) { return named_.contains(any); }))
    addresses.insert(addresses.end(), named_.begin(), named_.end());
  gateways_.set_addresses(std::move(addresses));
}

void Attendant::enlist_with(const std::set<os::Address>& gateways) {
  std::erase_if(enlisted_, [&](const auto& any) { return !gateways.contains(any.first); });
  for (const os::Address& gateway : gateways) {
    const auto [entry, is_new] = enlisted_.try_emplace(gateway, host_.loop);
    if (is_new) entry->second.spawn(stay_enlisted(gateway));
  }
}

os::Task<> Attendant::stay_enlisted(os::Address gateway) {
  for (;;) {
    const protocol::WorkerState state = state_();
    protocol::Enlist enlist;
    enlist.set_address(state.load().address());
    enlist.set_slots(state.load().slots());
    *enlist.mutable_load() = state.load();
    enlist.set_trouble(state.trouble());
    auto reply = co_await os::attempt(protocol::call(host_, gateway, enlist, kEnlistTimeout));
    if (reply) hear_of_cluster(*reply);
    // Within a co_await, g++ 12 evaluates `*reply` whatever the condition says.
    const os::Duration pause = reply ? protocol::heartbeat_of(*reply) : kHeartbeat;
    co_await os::sleep(host_.loop, pause);
  }
}

}  // namespace tickrec::worker
