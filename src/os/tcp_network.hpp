#pragma once

#include <map>
#include <optional>

#include "os/connection.hpp"
#include "os/network.hpp"
#include "os/revocations.hpp"

namespace tickrec::os {

class Resolver;

// When a connection is checked, to see that it still leads to the server that was meant. All but
// the name's are counted from the last bytes that came.
struct ConnectionChecks {
  Duration while_waiting = std::chrono::seconds(12);  // Some calls take minutes.
  Duration after_giving_up = std::chrono::seconds(2);
  // For its answer. A server that is far behind must not be sent a handshake by every caller.
  Duration patience = std::chrono::seconds(8);
  Duration grace = std::chrono::seconds(1);  // Once the server has answered on a new connection.
  Duration of_name = std::chrono::seconds(30);
  Duration of_unconfirmed_name = std::chrono::seconds(2);
};

// Calls over TCP, with TLS off loopback. Connections are made on first use and shared by calls.
class TcpNetwork : public Network {
 public:
  TcpNetwork(boost::asio::io_context& io, Loop& loop, Credentials credentials,
             ConnectionChecks checks = {});
  ~TcpNetwork() override;

  Duration round_trip(const Address& to) const override;
  Task<Bytes> call(Address to, Bytes request, Duration timeout, Lane lane) override;
  std::unique_ptr<Listener> listen(const Address& address, Service& service) override;
  void distrust(BytesView certificate) override { revocations_.add(certificate); }

  uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  class Peer;
  class TcpListener;

  // Of a server's frame that has revocation notices. No call has this id.
  static constexpr uint32_t kNoticesId = UINT32_MAX;

  // Of an empty request, to which any server answers with an error.
  static constexpr uint32_t kProbeId = kNoticesId - 1;

  // `always_tls` matters only if a new connection is made.
  std::shared_ptr<Peer> peer_for(const Address& address, Lane lane, bool always_tls);
  void forget_idle_peers();
  const TlsContext& client_tls();

  boost::asio::io_context& io_;
  Loop& loop_;
  const Credentials credentials_;
  std::string token_ = credentials_.token;  // The one that `peers_` have shown.
  const ConnectionChecks checks_;
  Revocations revocations_{credentials_};
  const std::unique_ptr<Resolver> resolver_;
  std::optional<TlsContext> client_tls_;
  uint64_t bytes_sent_ = 0;
  std::map<std::pair<Address, Lane>, std::shared_ptr<Peer>> peers_;
  Timer next_sweep_;
};

}  // namespace tickrec::os
