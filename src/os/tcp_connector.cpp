#include "os/tcp_connector.hpp"

#include <boost/asio/io_context.hpp>

#include "os/connection.hpp"

namespace tickrec::os {
namespace {

// Far more than a connection takes in a studio, and less than any call waits for its answer.
constexpr Duration kHeadStart = std::chrono::milliseconds(50);

}  // namespace

void TcpConnector::try_next() {
  if (sockets_.size() == endpoints_.size()) return;
  const Endpoint& endpoint = endpoints_[sockets_.size()];
  Socket& socket = sockets_.emplace_back(io_);
  // The caller speaks first, so its first bytes can end TCP's handshake too.
  if (boost::system::error_code error; !socket.open(endpoint.protocol(), error))
    delay_acknowledgement(socket.native_handle());
  socket.async_connect(endpoint, [weak = weak_from_this(), &socket, &endpoint](const auto& error) {
    if (const auto connector = weak.lock()) connector->on_result(error, socket, endpoint);
  });
  if (sockets_.size() < endpoints_.size())
    head_start_ = loop_.after(kHeadStart, [this] { try_next(); });
}

void TcpConnector::on_result(const boost::system::error_code& error, Socket& socket,
                             const Endpoint& endpoint) {
  if (!done_) return;
  if (error && ++failures_ < endpoints_.size()) return try_next();
  head_start_ = {};
  std::exchange(done_, nullptr)(error, socket, endpoint);
}

}  // namespace tickrec::os
