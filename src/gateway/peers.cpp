#include "gateway/peers.hpp"

#include "base/limits.hpp"
#include "gateway/index/timing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

// Gateways come and go seldom, and recorders bring nearly all news.
constexpr auto kPeriod = 5s;
// While silent recorders could hide a release, a peer may be the only one to know of it.
constexpr auto kPeriodInDoubt = 1s;
constexpr int kReleasesInReply = 5000;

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
    if (index_.vouches_for(recorder)) reply.add_vouched_for(id.bytes());
  }
  if (request.has_releases()) name_releases(request.releases(), reply);
  return reply;
}

void Peers::name_releases(const protocol::Roster::Bookmark& from,
                          protocol::Roster::Reply& reply) const {
  const Marks::Log& released = index_.marks().released();
  uint64_t next = std::max(released.first, from.boot() == boot_ ? from.count() : 0);
  for (; next < released.end() && reply.releases_size() < kReleasesInReply; ++next) {
    const Mark* mark = index_.marks().find(released.at(next));
    if (mark != nullptr && mark->release() != nullptr) *reply.add_releases() = *mark->release();
  }
  reply.mutable_bookmark()->set_boot(boot_);
  reply.mutable_bookmark()->set_count(next);
}

void Peers::learn(const protocol::Roster::Reply& reply) {
  for (const os::Address& gateway : reply.gateways()) meet(gateway, false);
  for (const protocol::RecorderInfo& recorder : reply.recorders()) index_.expect(recorder);
  protocol::Append releases;
  *releases.mutable_tombstones() = reply.releases();
  index_.learn(releases);
  for (const Bytes& id : reply.vouched_for()) index_.take_word_for(RecorderId(id));
  for (const std::string& token_id : reply.revoked_tokens()) index_.revoke(token_id);
}

os::Task<std::set<os::Address>> Peers::unaware_of_revocation(std::string token_id) {
  std::set<os::Address> unaware = called_;
  os::Group<os::Address> calls(host_.loop);
  for (const os::Address& peer : unaware) calls.add(peer, tell_of_revocation(peer, token_id));
  const os::Time deadline = host_.loop.now() + kFreshReportTime;
  while (auto finished = co_await calls.next(deadline)) {
    if (finished->outcome) unaware.erase(finished->key);
  }
  co_return unaware;
}

// An older gateway does not take it from the call, but soon hears of it from a recorder.
os::Task<> Peers::tell_of_revocation(os::Address peer, std::string token_id) {
  protocol::Roster request;
  request.add_revoked_tokens(token_id);
  for (;;) {
    const auto reply = co_await protocol::call(host_, peer, request, kFreshReportTime);
    if (std::ranges::count(reply.revoked_tokens(), token_id) > 0) co_return;
    co_await os::sleep(host_.loop, kPatience);
  }
}

bool Peers::is_recent(os::Time heard) const { return host_.loop.now() - heard < 3 * kPeriod; }

void Peers::meet(const os::Address& peer, bool configured) {
  if (peer.empty() || peer == self_ || called_.size() >= limits::kGateways) return;
  if (called_.insert(peer).second) tasks_.spawn(keep_in_touch(peer, configured));
}

os::Task<> Peers::keep_in_touch(os::Address peer, bool configured) {
  protocol::Roster::Bookmark bookmark;
  for (os::Time answered = host_.loop.now(); configured || is_recent(answered);) {
    protocol::Roster request;
    request.set_gateway(self_);
    // A release may be only on recorders that the peer hears, and this gateway does not.
    if (index_.fleet().silent() > 0) *request.mutable_releases() = bookmark;
    auto reply = co_await os::attempt(protocol::call(host_, peer, request, kPeriod));
    caught_up_.erase(peer);
    if (reply && !reply->gateways().empty()) {
      answered = host_.loop.now();
      if (reply->gateways(0) != self_) heard_[reply->gateways(0)] = answered;
      learn(*reply);
      if (reply->has_bookmark()) bookmark = reply->bookmark();
      if (reply->caught_up()) caught_up_.insert(peer);
    }
    const bool in_doubt = !index_.knows_releases() || index_.fleet().silent() >= index_.copies();
    const os::Duration pause = in_doubt ? kPeriodInDoubt : kPeriod;
    co_await os::sleep(host_.loop, pause);
  }
  called_.erase(peer);
  heard_.erase(peer);
  caught_up_.erase(peer);
}

}  // namespace tickrec::gateway
