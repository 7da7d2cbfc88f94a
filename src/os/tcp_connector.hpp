#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "os/loop.hpp"

namespace tickrec::os {

// Connects to whichever of a host's addresses answers first. An address may be silent for good, as
// a stale or firewalled one is, so each gets only a head start on the next (RFC 8305).
class TcpConnector : public std::enable_shared_from_this<TcpConnector> {
 public:
  using Endpoint = boost::asio::ip::tcp::endpoint;
  using Socket = boost::asio::ip::tcp::socket;
  // With the last error, if all have failed. It is never called after the connector's end.
  using Done = std::function<void(const boost::system::error_code&, Socket&, const Endpoint&)>;

  // `endpoints` has the best first, and is not empty. Call try_next() to begin.
  TcpConnector(boost::asio::io_context& io, Loop& loop, std::vector<Endpoint> endpoints, Done done)
      : io_(io), loop_(loop), endpoints_(std::move(endpoints)), done_(std::move(done)) {}

  void try_next();

 private:
  void on_result(const boost::system::error_code& error, Socket& socket, const Endpoint& endpoint);

  boost::asio::io_context& io_;
  Loop& loop_;
  std::vector<Endpoint> endpoints_;
  Done done_;
  std::list<Socket> sockets_;  // One for each endpoint that has been tried.
  size_t failures_ = 0;
  Timer head_start_;
};

}  // namespace tickrec::os
