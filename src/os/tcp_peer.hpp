#pragma once

#include "os/signal.hpp"
#include "os/tcp_connector.hpp"
#include "os/tcp_network.hpp"

namespace tickrec::os {

// One connection to a server, and the calls that wait on it.
//
// It is used only while it leads to a live server at its address. TCP cannot tell that: a proxy may
// take bytes that it passes on to nobody, and another server may get a name's old IP address. So a
// connection that owes replies and stays silent is probed. If the server then answers on a new
// connection but not on this, the new one takes its place. A slow or frozen server answers on both
// or on neither, and its calls go on waiting. A name is looked up again for as long as it is in
// use.
class TcpNetwork::Peer : public std::enable_shared_from_this<Peer> {
 public:
  Peer(TcpNetwork& network, Address address, Lane lane, bool always_tls, Duration dead_path);
  ~Peer();

  void connect();
  Task<Bytes> call(Bytes request, Duration timeout);

  bool usable() const;
  Duration round_trip() const;
  bool answered() const { return answered_; }
  // A port on loopback may be forwarded to a server elsewhere, which hangs up on what is plain.
  bool may_want_tls() const { return plain_ && !answered_ && failure_; }
  bool has_failed() const { return failure_.has_value(); }
  // Nothing has shown for a while that its far end is still there.
  bool has_rested() const;
  bool idle() const { return pending_.empty() && loop_.now() - last_used_ > kIdleLife; }
  // For the connection that follows this one.
  Duration next_dead_path() const;

 private:
  struct Pending;

  void connect_to(std::vector<TcpConnector::Endpoint> endpoints);
  void on_connected(const boost::system::error_code& error, Socket& socket,
                    const TcpConnector::Endpoint& reached);
  void on_reply(uint32_t id, Bytes reply);
  void give_up(const Error& error);

  void check_name_if_due();
  void check_silence_within(Duration time);
  void check_silence();
  void send_probe();
  void try_rival(Duration patience);
  void yield_to_rival();

  TcpNetwork& network_;
  Loop& loop_;
  const ConnectionChecks& checks_;
  const Address address_;
  const Lane lane_;
  const bool always_tls_;
  const Duration dead_path_;
  const Time made_;
  bool plain_ = false;
  bool answered_ = false;
  std::shared_ptr<Connection> connection_;
  std::shared_ptr<TcpConnector> connector_;  // Until it is connected.
  std::map<uint32_t, Pending*> pending_;
  uint32_t last_id_ = kGreetingId;
  uint64_t unanswered_ = 0;  // With the calls that were given up.
  std::optional<Error> failure_;
  bool overdue_ = false;  // A call has timed out since the last reply.
  Timer connect_deadline_;
  Time last_used_;
  Time last_reply_;
  Duration round_trip_{};

  boost::asio::ip::address reached_;
  Time check_name_at_ = kNever;
  bool name_has_moved_ = false;

  Timer next_check_;
  Time next_check_at_ = kNever;
  uint64_t received_at_check_ = 0;  // Bytes, when that check was planned.
  bool is_probing_ = false;
  std::shared_ptr<Peer> rival_;
  std::function<void()> on_first_reply_;
};

}  // namespace tickrec::os
