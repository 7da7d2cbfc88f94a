#include "gateway/peers.hpp"

#include "base/limits.hpp"
#include "gateway/index/timing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

// Gateways come and go seldom, and recorders bring nearly all news.
constexpr auto kPeriod = 5s;

}  // namespace

Peers::Peers(os::Host& host, Index& index, os::Address self,
             const std::vector<os::Address>& configured)
    : host_(host), index_(index), self_(std::move(self)), boot_(host.random()), tasks_(host.loop) {
  for (const os::Address& peer : configured) meet(peer, true);
}

// It names only those that are up, or gateways would remind each other of the dead for ever.
protocol::Roster::Reply Peers::answer(const protocol::Roster& request, bool caught_up) {
  meet(request.gateway(), false);
  for (const std::string& token_id : request.revoked_tokens()) index_.revoke(token_id);
  protocol::Roster::Reply reply;
  name_gateways(reply);
  reply.set_caught_up(caught_up);
  reply.mutable_revoked_tokens()->Add(index_.revoked_tokens().begin(),
                                      index_.revoked_tokens().end());
  for (const auto& [id, recorder] : index_.fleet().all()) {
    if (recorder.up()) *reply.add_recorders() = recorder.info;
  }
  return reply;
}

void Peers::learn(const protocol::Roster::Reply& reply) {
  for (const os::Address& gateway : reply.gateways()) meet(gateway, false);
  for (const protocol::RecorderInfo& recorder : reply.recorders()) index_.expect(recorder);
  for (const std::string& token_id : reply.revoked_tokens()) index_.revoke(token_id);
}

os::Task<std::set<os::Address>> Peers::unaware_of_revocation(std::string token_id) {
  std::set<os::Address> unaware = called_;
  protocol::Roster request;
  request.add_revoked_tokens(token_id);
  os::Group<os::Address, protocol::Roster::Reply> calls(host_.loop);
  for (const os::Address& peer : unaware)
    calls.add(peer, protocol::call(host_, peer, request, kFreshReportTime));
  while (auto finished = co_await calls.next()) {
    if (finished->outcome) unaware.erase(finished->key);
  }
  co_return unaware;
}

std::vector<os::Address> Peers::up() const {
  std::vector<os::Address> addresses{self_};
  for (const auto& [address, heard] : heard_) {
    if (is_recent(heard)) addresses.push_back(address);
  }
  return addresses;
}

bool Peers::is_recent(os::Time heard) const { return host_.loop.now() - heard < 3 * kPeriod; }

void Peers::meet(const os::Address& peer, bool configured) {
  if (peer.empty() || peer == self_ || called_.size() >= limits::kGateways) return;
  if (called_.insert(peer).second) tasks_.spawn(keep_in_touch(peer, configured));
}

os::Task<> Peers::keep_in_touch(os::Address peer, bool configured) {
  for (os::Time answered = host_.loop.now(); configured || is_recent(answered);) {
    protocol::Roster request;
    request.set_gateway(self_);
    auto reply = co_await os::attempt(protocol::call(host_, peer, request, kPeriod));
    caught_up_.erase(peer);
    if (reply && !reply->gateways().empty()) {
      answered = host_.loop.now();
      if (reply->gateways(0) != self_) heard_[reply->gateways(0)] = answered;
      learn(*reply);
      if (reply->caught_up()) caught_up_.insert(peer);
    }
    const os::Duration pause = caught_up_.contains(peer) ? kPeriod : kHeartbeat;
    co_await os::sleep(host_.loop, pause);
  }
  called_.erase(peer);
  heard_.erase(peer);
  caught_up_.erase(peer);
}

}  // namespace tickrec::gateway
