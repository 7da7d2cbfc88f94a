// The calling half of TcpNetwork.
#include "base/limits.hpp"
#include "os/resolver.hpp"
#include "os/tcp_peer.hpp"

namespace tickrec::os {

TcpNetwork::TcpNetwork(boost::asio::io_context& io, Loop& loop, Credentials credentials,
                       ConnectionChecks checks)
    : io_(io),
      loop_(loop),
      credentials_(std::move(credentials)),
      checks_(checks),
      resolver_(std::make_unique<Resolver>(io, loop)) {
  forget_idle_peers();
}

TcpNetwork::~TcpNetwork() = default;

Task<Bytes> TcpNetwork::call(Address to, Bytes request, Duration timeout, Lane lane) {
  limits::check_bytes("the request", request.size(), limits::kMessageBytes);
  if (credentials_.renew) {
    // Calls that are under way keep their connections until they end.
    const std::string newest = credentials_.renew();
    if (std::exchange(token_, newest) != newest) peers_.clear();
  }
  const Time deadline = loop_.now() + timeout;
  const std::shared_ptr<Peer> peer = peer_for(to, lane, false);
  const bool has_rested = peer->has_rested();
  if (peer->answered() && !has_rested) co_return co_await peer->call(std::move(request), timeout);
  Outcome<Bytes> reply = co_await attempt(peer->call(request, timeout));
  if (reply) co_return std::move(*reply);
  // Its server may have rebooted meanwhile, or something on the way may have forgotten it.
  if (has_rested && peer->has_failed() && reply.error().cause() == Cause::kUnavailable)
    co_return co_await call(std::move(to), std::move(request), deadline - loop_.now(), lane);
  if (peer->may_want_tls() && !credentials_.authority.empty()) {
    const std::shared_ptr<Peer> again = peer_for(to, lane, true);
    Outcome<Bytes> second =
        co_await attempt(again->call(std::move(request), deadline - loop_.now()));
    if (second) co_return std::move(*second);
    if (again->answered()) throw Error(second.error());
  }
  throw Error(reply.error());
}

Duration TcpNetwork::round_trip(const Address& to) const {
  for (auto peer = peers_.lower_bound({to, Lane{}});
       peer != peers_.end() && peer->first.first == to; ++peer) {
    if (peer->second->round_trip() > Duration()) return peer->second->round_trip();
  }
  return {};
}

std::shared_ptr<TcpNetwork::Peer> TcpNetwork::peer_for(const Address& address, Lane lane,
                                                       bool always_tls) {
  const auto known = peers_.find({address, lane});
  if (known != peers_.end() && known->second->usable()) return known->second;
  Duration dead_path = kLongestRetransmission;
  if (lane == Lane::kUpkeep)
    dead_path = known == peers_.end() ? kDeadPath : known->second->next_dead_path();
  const auto peer = std::make_shared<Peer>(*this, address, lane, always_tls, dead_path);
  peer->connect();
  return peers_[{address, lane}] = peer;
}

void TcpNetwork::forget_idle_peers() {
  std::erase_if(peers_, [](const auto& entry) { return entry.second->idle(); });
  next_sweep_ = loop_.after(kIdleLife / 8, [this] { forget_idle_peers(); });
}

// Made on first use, since loading OpenSSL costs a short-lived command several milliseconds.
const TlsContext& TcpNetwork::client_tls() {
  if (!client_tls_) client_tls_.emplace(TlsContext::Side::kClient, credentials_);
  return *client_tls_;
}

}  // namespace tickrec::os
