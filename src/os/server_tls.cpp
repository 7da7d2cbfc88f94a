#include "os/server_tls.hpp"

#include <sys/socket.h>

#include <array>

namespace tickrec::os {
namespace {

// A handshake record of version 3.1 to 3.3. As the size of a greeting, that would be too large.
bool starts_with_tls(Socket& socket) {
  std::array<uint8_t, 3> first{};
  ::recv(socket.native_handle(), first.data(), first.size(), MSG_PEEK | MSG_DONTWAIT);
  return first[0] == 0x16 && first[1] == 3 && first[2] != 0;
}

}  // namespace

ServerTls::ServerTls(const boost::asio::ip::address& bound, Credentials credentials,
                     TlsContext::Side side)
    : credentials_(std::move(credentials)), side_(side) {
  if (!is_loopback(bound)) context_.emplace(side_, credentials_);
}

std::unique_ptr<TlsSession> ServerTls::open(Socket& socket) {
  boost::system::error_code error;
  const bool local = is_loopback(socket.local_endpoint(error).address());
  if (error) fail(Cause::kUnavailable, "{}", error.message());
  if (local && !starts_with_tls(socket)) return nullptr;
  if (!context_) context_.emplace(side_, credentials_);
  return context_->open();
}

}  // namespace tickrec::os
