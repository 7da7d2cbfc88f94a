#pragma once

#include <map>
#include <optional>

#include "os/connection.hpp"
#include "os/network.hpp"
#include "os/revocations.hpp"

namespace tickrec::os {

class Resolver;

// Calls over TCP, with TLS off loopback. Connections are made on first use and shared by calls.
class TcpNetwork : public Network {
 public:
  TcpNetwork(boost::asio::io_context& io, Loop& loop, Credentials credentials);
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

  // `always_tls` matters only if a new connection is made.
  std::shared_ptr<Peer> peer_for(const Address& address, Lane lane, bool always_tls);
  void forget_idle_peers();
  const TlsContext& client_tls();

  boost::asio::io_context& io_;
  Loop& loop_;
  const Credentials credentials_;
  Revocations revocations_{credentials_};
  const std::unique_ptr<Resolver> resolver_;
  std::optional<TlsContext> client_tls_;
  uint64_t bytes_sent_ = 0;
  std::map<std::pair<Address, Lane>, std::shared_ptr<Peer>> peers_;
  Timer next_sweep_;
};

}  // namespace tickrec::os
