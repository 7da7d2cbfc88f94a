// The calling half of TcpNetwork.
#include <boost/asio/io_context.hpp>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "os/address.hpp"
#include "os/resolver.hpp"
#include "os/signal.hpp"
#include "os/tcp_connector.hpp"
#include "os/tcp_network.hpp"

namespace tickrec::os {
namespace {

using boost::asio::ip::tcp;
using namespace std::chrono_literals;

// After this, TCP itself would send the first packet again, and then wait ever longer.
constexpr auto kSlowConnect = 1s;

}  // namespace

// One connection to a server, and the calls that wait on it.
class TcpNetwork::Peer : public std::enable_shared_from_this<Peer> {
 public:
  Peer(TcpNetwork& network, Address address, Lane lane, bool always_tls)
      : network_(network),
        loop_(network.loop_),
        address_(std::move(address)),
        lane_(lane),
        always_tls_(always_tls),
        made_(loop_.now()) {
    connection_ = std::make_shared<Connection>(
        Socket(network.io_), network.bytes_sent_,
        Connection::Callbacks{[this](uint32_t id, Bytes reply) { on_reply(id, std::move(reply)); },
                              [this](const Error& error) { give_up(error); }});
    connection_->limit_frames(limits::kMessageBytes);
    connection_->send(kGreetingId, fmt::format("{}{:c}{}", kProtocolName, char{kWireVersion},
                                               network.credentials_.token));
  }
  ~Peer() { connection_->close(); }

  void connect() {
    if (lane_ == Lane::kUpkeep) {
      connect_deadline_ = loop_.after(kDeadPath, [this] {
        if (!connection_->started()) give_up(Error(Cause::kUnavailable, "it cannot be reached"));
      });
    }
    const auto [host, port] = split_address(address_);
    boost::system::error_code not_numeric;
    const auto ip = boost::asio::ip::make_address(host, not_numeric);
    if (!not_numeric) return connect_to({tcp::endpoint(ip, port)});
    network_.resolver_->resolve(host, [weak = weak_from_this(), port = port](const auto& found) {
      const auto peer = weak.lock();
      if (!peer) return;
      if (found.addresses.empty()) return peer->give_up(Error(Cause::kUnavailable, found.failure));
      std::vector<tcp::endpoint> endpoints;
      for (const auto& address : found.addresses) endpoints.emplace_back(address, port);
      peer->connect_to(std::move(endpoints));
    });
  }

  Task<Bytes> call(Bytes request, Duration timeout) {
    last_used_ = loop_.now();
    Pending pending(*this);
    connection_->send(pending.id, std::move(request));
    if (!failure_) co_await pending.settled.wait_for(timeout);
    if (pending.reply) co_return std::move(*pending.reply);
    if (failure_) throw Error(*failure_);
    overdue_ = true;
    fail(Cause::kUnavailable, "{} did not answer in {}", address_,
         format_duration(std::chrono::round<std::chrono::milliseconds>(timeout)));
  }

  // A server that is only slow keeps its connection. On a dead path TCP may wait many seconds
  // before it tries again, and a new connection tries at once.
  bool usable() const {
    if (failure_ || last_id_ + 1 == kNoticesId) return false;
    if (!overdue_) return true;
    return connection_->started() ? !connection_->is_retransmitting()
                                  : loop_.now() < made_ + kSlowConnect;
  }
  Duration round_trip() const { return round_trip_; }
  bool answered() const { return answered_; }
  // A port on loopback may be forwarded to a server elsewhere, which hangs up on what is plain.
  bool may_want_tls() const { return plain_ && !answered_ && failure_; }
  bool idle() const { return pending_.empty() && loop_.now() - last_used_ > kIdleLife; }

 private:
  struct Pending {
    explicit Pending(Peer& owner) : peer(owner), id(++owner.last_id_), settled(owner.loop_) {
      peer.pending_[id] = this;
    }
    ~Pending() {
      peer.pending_.erase(id);
      if (!reply) peer.connection_->withdraw(id);
    }
    Peer& peer;
    const uint32_t id;
    Signal settled;
    std::optional<Bytes> reply;
  };

  void connect_to(std::vector<tcp::endpoint> endpoints) {
    connector_ = std::make_shared<TcpConnector>(network_.io_, loop_, std::move(endpoints),
                                                std::bind_front(&Peer::on_connected, this));
    connector_->try_next();
  }

  void on_connected(const boost::system::error_code& error, Socket& socket,
                    const tcp::endpoint& reached) {
    connector_.reset();
    try {
      if (error) fail(Cause::kUnavailable, "{}", error.message());
      network_.resolver_->prefer(split_address(address_).host, reached.address());
      connection_->socket() = std::move(socket);
      round_trip_ = connection_->round_trip();
      plain_ = !always_tls_ && is_loopback(reached.address());
      connection_->start(
          plain_ ? nullptr : network_.client_tls().open(network_.revocations_.digests()),
          lane_ == Lane::kUpkeep ? kDeadPath : kLongestRetransmission);
    } catch (const Error& failure) {
      give_up(failure);
    }
  }

  void on_reply(uint32_t id, Bytes reply) {
    overdue_ = false;
    answered_ = true;
    if (id == kGreetingId) throw Error(Cause::kDenied, printable(reply));
    if (id == kNoticesId) return network_.revocations_.hear(reply);
    const auto call = pending_.find(id);
    if (call == pending_.end()) return;
    call->second->reply = std::move(reply);
    call->second->settled.notify();
  }

  void give_up(const Error& error) {
    failure_.emplace(error.cause(), fmt::format("{}: {}", printable(address_), error.what()));
    for (const auto& [id, call] : pending_) call->settled.notify();
  }

  TcpNetwork& network_;
  Loop& loop_;
  const Address address_;
  const Lane lane_;
  const bool always_tls_;
  bool plain_ = false;
  bool answered_ = false;
  const Time made_;
  std::shared_ptr<Connection> connection_;
  std::shared_ptr<TcpConnector> connector_;  // Until it is connected.
  std::map<uint32_t, Pending*> pending_;
  uint32_t last_id_ = kGreetingId;
  std::optional<Error> failure_;
  bool overdue_ = false;  // A call has timed out since the last reply.
  Timer connect_deadline_;
  Time last_used_;
  Duration round_trip_{};
};

TcpNetwork::TcpNetwork(boost::asio::io_context& io, Loop& loop, Credentials credentials)
    : io_(io),
      loop_(loop),
      credentials_(std::move(credentials)),
      resolver_(std::make_unique<Resolver>(io, loop)) {
  forget_idle_peers();
}

TcpNetwork::~TcpNetwork() = default;

Task<Bytes> TcpNetwork::call(Address to, Bytes request, Duration timeout, Lane lane) {
  limits::check_bytes("the request", request.size(), limits::kMessageBytes);
  const Time deadline = loop_.now() + timeout;
  const std::shared_ptr<Peer> peer = peer_for(to, lane, false);
  if (peer->answered()) co_return co_await peer->call(std::move(request), timeout);
  Outcome<Bytes> reply = co_await attempt(peer->call(request, timeout));
  if (reply) co_return std::move(*reply);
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
  const auto peer = std::make_shared<Peer>(*this, address, lane, always_tls);
  peer->connect();
  return peers_[{address, lane}] = peer;
}

void TcpNetwork::forget_idle_peers() {
  std::erase_if(peers_, [](const auto& entry) { return entry.second->idle(); });
  next_sweep_ = loop_.after(kIdleLife / 2, [this] { forget_idle_peers(); });
}

// Made on first use, since loading OpenSSL costs a short-lived command several milliseconds.
const TlsContext& TcpNetwork::client_tls() {
  if (!client_tls_) client_tls_.emplace(TlsContext::Side::kClient, credentials_);
  return *client_tls_;
}

}  // namespace tickrec::os
