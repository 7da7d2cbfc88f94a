#include "os/tcp_peer.hpp"

#include <boost/asio/io_context.hpp>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "os/address.hpp"
#include "os/resolver.hpp"

namespace tickrec::os {
namespace {

using boost::asio::ip::tcp;
using namespace std::chrono_literals;

// After this, TCP itself would send the first packet again, and then wait ever longer.
constexpr auto kSlowConnect = 1s;
// Tunnels and address translators forget a path after half a minute, and the next packet is then
// late. One lane is enough to keep it warm.
constexpr Duration kWarmPeriod = 25s;
constexpr Duration kLongestRivalPatience = 1min;
// A path that has lasted this long was not broken by congestion, again and again.
constexpr Duration kSettledAge = 1min;

}  // namespace

struct TcpNetwork::Peer::Pending {
  explicit Pending(Peer& owner) : peer(owner), id(++owner.last_id_), settled(owner.loop_) {
    peer.pending_[id] = this;
    ++peer.unanswered_;
  }
  Pending(const Pending&) = delete;
  ~Pending() {
    peer.pending_.erase(id);
    if (reply) return;
    peer.connection_->withdraw(id);
    if (peer.last_reply_ < sent_at) peer.check_silence_within(peer.checks_.after_giving_up);
  }
  Peer& peer;
  const uint32_t id;
  const Time sent_at = peer.loop_.now();
  Signal settled;
  std::optional<Bytes> reply;
};

TcpNetwork::Peer::Peer(TcpNetwork& network, Address address, Lane lane, bool always_tls,
                       Duration dead_path)
    : network_(network),
      loop_(network.loop_),
      checks_(network.checks_),
      address_(std::move(address)),
      lane_(lane),
      always_tls_(always_tls),
      dead_path_(dead_path),
      made_(loop_.now()),
      last_used_(made_) {
  connection_ = std::make_shared<Connection>(
      Socket(network.io_), network.bytes_sent_,
      Connection::Callbacks{[this](uint32_t id, Bytes reply) { on_reply(id, std::move(reply)); },
                            [this](const Error& error) { give_up(error); }});
  connection_->limit_frames(limits::kMessageBytes);
  connection_->send(kGreetingId,
                    fmt::format("{}{:c}{}", kProtocolName, char{kWireVersion}, network.token_));
}

TcpNetwork::Peer::~Peer() { unanswered_ == 0 ? connection_->reset() : connection_->close(); }

void TcpNetwork::Peer::connect() {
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
    peer->check_name_at_ = peer->loop_.now() + (found.is_old ? peer->checks_.of_unconfirmed_name
                                                             : peer->checks_.of_name);
    std::vector<tcp::endpoint> endpoints;
    for (const auto& address : found.addresses) endpoints.emplace_back(address, port);
    peer->connect_to(std::move(endpoints));
  });
}

void TcpNetwork::Peer::connect_to(std::vector<tcp::endpoint> endpoints) {
  connector_ = std::make_shared<TcpConnector>(network_.io_, loop_, std::move(endpoints),
                                              std::bind_front(&Peer::on_connected, this));
  connector_->try_next();
}

void TcpNetwork::Peer::on_connected(const boost::system::error_code& error, Socket& socket,
                                    const tcp::endpoint& reached) {
  connector_.reset();
  try {
    if (error) fail(Cause::kUnavailable, "{}", error.message());
    reached_ = reached.address();
    network_.resolver_->prefer(split_address(address_).host, reached_);
    connection_->socket() = std::move(socket);
    round_trip_ = connection_->round_trip();
    plain_ = !always_tls_ && is_loopback(reached_);
    connection_->start(
        plain_ ? nullptr : network_.client_tls().open(network_.revocations_.digests()), dead_path_,
        lane_ == Lane::kUrgent ? kWarmPeriod : kLongestIdle);
  } catch (const Error& failure) {
    give_up(failure);
  }
}

// A first packet may be held up for far longer than the next ones.
Duration TcpNetwork::Peer::round_trip() const {
  const Duration least = round_trip_ > Duration() ? connection_->round_trip() : Duration();
  return least > Duration() ? least : round_trip_;
}

Task<Bytes> TcpNetwork::Peer::call(Bytes request, Duration timeout) {
  last_used_ = loop_.now();
  check_name_if_due();
  check_silence_within(checks_.while_waiting);
  Pending pending(*this);
  connection_->send(pending.id, std::move(request));
  if (!failure_) co_await pending.settled.wait_for(timeout);
  if (pending.reply) co_return std::move(*pending.reply);
  if (failure_) throw Error(*failure_);
  overdue_ = true;
  fail(Cause::kUnavailable, "{} did not answer in {}", address_,
       format_duration(std::chrono::round<std::chrono::milliseconds>(timeout)));
}

void TcpNetwork::Peer::on_reply(uint32_t id, Bytes reply) {
  overdue_ = false;
  last_reply_ = loop_.now();
  answered_ = true;
  if (on_first_reply_) std::exchange(on_first_reply_, nullptr)();
  if (id == kGreetingId) throw Error(Cause::kDenied, printable(reply));
  if (id == kNoticesId) return network_.revocations_.hear(reply);
  next_check_ = {};
  next_check_at_ = kNever;
  is_probing_ = false;
  rival_.reset();
  if (id != kProbeId && unanswered_ > 0) --unanswered_;
  const auto call = pending_.find(id);
  if (pending_.size() > (call == pending_.end() ? 0 : 1))
    check_silence_within(checks_.while_waiting);
  if (call == pending_.end()) return;
  call->second->reply = std::move(reply);
  call->second->settled.notify();
}

void TcpNetwork::Peer::give_up(const Error& error) {
  failure_.emplace(error.cause(), fmt::format("{}: {}", printable(address_), error.what()));
  next_check_ = {};
  rival_.reset();
  for (const auto& [id, call] : pending_) call->settled.notify();
}

// A server that is only slow keeps its connection. On a dead path TCP may wait many seconds before
// it tries again, and a new connection tries at once.
bool TcpNetwork::Peer::usable() const {
  if (failure_ || name_has_moved_ || last_id_ + 1 == kProbeId) return false;
  if (!overdue_) return true;
  return connection_->started() ? !connection_->is_retransmitting()
                                : loop_.now() < made_ + kSlowConnect;
}

bool TcpNetwork::Peer::has_rested() const {
  return answered_ && pending_.empty() && loop_.now() > last_reply_ + checks_.while_waiting;
}

// A machine that drops packets because it has too many would only get more from each handshake.
Duration TcpNetwork::Peer::next_dead_path() const {
  if (loop_.now() > made_ + kSettledAge) return kDeadPath;
  return connection_->started() ? std::min(2 * dead_path_, kLongestRetransmission) : dead_path_;
}

void TcpNetwork::Peer::check_name_if_due() {
  if (loop_.now() < check_name_at_ || !connection_->started()) return;
  check_name_at_ = kNever;
  const auto compare = [weak = weak_from_this()](const Resolver::Answer& found) {
    const auto peer = weak.lock();
    if (!peer) return;
    peer->name_has_moved_ =
        !found.addresses.empty() && std::ranges::count(found.addresses, peer->reached_) == 0;
    peer->check_name_at_ = peer->loop_.now() + (found.is_old ? peer->checks_.of_unconfirmed_name
                                                             : peer->checks_.of_name);
  };
  network_.resolver_->resolve(split_address(address_).host, compare);
}

void TcpNetwork::Peer::check_silence_within(Duration time) {
  if (failure_ || is_probing_ || loop_.now() + time >= next_check_at_) return;
  received_at_check_ = connection_->bytes_received();
  next_check_at_ = loop_.now() + time;
  next_check_ = loop_.at(next_check_at_, [this] { check_silence(); });
}

// While bytes are on their way in either direction, TCP's own timeouts are the judge.
void TcpNetwork::Peer::check_silence() {
  const bool is_silent =
      connection_->bytes_received() == received_at_check_ && !connection_->is_backed_up();
  next_check_at_ = kNever;
  if (!is_silent) {
    is_probing_ = false;
    rival_.reset();
    check_silence_within(checks_.while_waiting);
  } else if (std::exchange(is_probing_, true)) {
    try_rival(2 * checks_.patience);
  } else {
    next_check_ = loop_.after(checks_.patience + loop_.lag(), [this] { check_silence(); });
    send_probe();
  }
}

void TcpNetwork::Peer::send_probe() { connection_->send(kProbeId, Bytes()); }

// The rival may be forgotten too, or be refused, so it is made anew, ever more seldom.
void TcpNetwork::Peer::try_rival(Duration patience) {
  rival_ = std::make_shared<Peer>(network_, address_, lane_, always_tls_, dead_path_);
  rival_->on_first_reply_ = [this] {
    next_check_ = loop_.after(checks_.grace + loop_.lag(), [this] { yield_to_rival(); });
  };
  next_check_ = loop_.after(
      patience, [this, patience] { try_rival(std::min(2 * patience, kLongestRivalPatience)); });
  rival_->send_probe();
  rival_->connect();
}

void TcpNetwork::Peer::yield_to_rival() {
  if (connection_->bytes_received() != received_at_check_) return check_silence();
  const std::shared_ptr<Peer> keep_alive = shared_from_this();
  const auto place = network_.peers_.find({address_, lane_});
  if (place != network_.peers_.end() && place->second == keep_alive) place->second = rival_;
  connection_->reset();
  give_up(Error(Cause::kUnavailable, "the connection led nowhere, and has been replaced"));
}

}  // namespace tickrec::os
