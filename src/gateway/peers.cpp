#include "gateway/peers.hpp"

#include "gateway/timing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

constexpr auto kPeriod = 5s;
constexpr auto kPeriodInDoubt = 1s;
constexpr size_t kMostGateways = 64;

}  // namespace

Peers::Peers(os::Host& host, Index& index, os::Address self,
             const std::vector<os::Address>& configured)
    : host_(host), index_(index), self_(std::move(self)), tasks_(host.loop) {
  for (const os::Address& peer : configured) meet(peer, true);
}

// It names only those that are up, or gateways would remind each other of the dead for ever.
protocol::Roster::Reply Peers::answer(const protocol::Roster& request, bool caught_up) {
  meet(request.gateway(), false);
  protocol::Roster::Reply reply;
  name_gateways(reply);
  reply.set_caught_up(caught_up);
  reply.mutable_revoked_tokens()->Add(index_.revoked_tokens().begin(),
                                      index_.revoked_tokens().end());
  for (const auto& [id, recorder] : index_.fleet().all()) {
    if (recorder.up()) *reply.add_recorders() = recorder.info;
    if (index_.vouches_for(recorder)) reply.add_vouched_for(id.bytes());
  }
  return reply;
}

bool Peers::is_recent(os::Time heard) const { return host_.loop.now() - heard < 3 * kPeriod; }

void Peers::meet(const os::Address& peer, bool configured) {
  if (peer.empty() || peer == self_ || called_.size() >= kMostGateways) return;
  if (called_.insert(peer).second) tasks_.spawn(keep_in_touch(peer, configured));
}

os::Task<> Peers::keep_in_touch(os::Address peer, bool configured) {
  protocol::Roster request;
  request.set_gateway(self_);
  for (os::Time answered = host_.loop.now(); configured || is_recent(answered);) {
    auto reply = co_await os::attempt(protocol::call(host_, peer, request, kPeriod));
    caught_up_.erase(peer);
    if (reply && !reply->gateways().empty()) {
      answered = host_.loop.now();
      if (reply->gateways(0) != self_) heard_[reply->gateways(0)] = answered;
      for (const os::Address& gateway : reply->gateways()) meet(gateway, false);
      for (const protocol::RecorderInfo& recorder : reply->recorders()) index_.expect(recorder);
      for (const Bytes& id : reply->vouched_for()) index_.take_word_for(RecorderId(id));
      for (const std::string& token_id : reply->revoked_tokens()) index_.revoke(token_id);
      if (reply->caught_up()) caught_up_.insert(peer);
    }
    const os::Duration pause = index_.knows_releases() ? kPeriod : kPeriodInDoubt;
    co_await os::sleep(host_.loop, pause);
  }
  called_.erase(peer);
  heard_.erase(peer);
  caught_up_.erase(peer);
}

}  // namespace tickrec::gateway
