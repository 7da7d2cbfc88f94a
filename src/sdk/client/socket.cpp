#include "sdk/client/socket.hpp"

#include "base/error.hpp"
#include "os/address.hpp"

namespace tickrec::client {

std::vector<SocketAddress> SocketAddress::resolve(std::string_view address) {
  const os::HostAndPort parts = os::split_address(address);
  start_sockets();
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error =
      ::getaddrinfo(parts.host.c_str(), std::to_string(parts.port).c_str(), &hints, &found);
  if (error != 0) fail(Cause::kUnavailable, "could not find {}: {}", address, gai_strerror(error));
  std::vector<SocketAddress> resolved;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    resolved.push_back({.size = static_cast<socklen_t>(each->ai_addrlen)});
    std::memcpy(&resolved.back().storage, each->ai_addr, each->ai_addrlen);
  }
  ::freeaddrinfo(found);
  return resolved;
}

}  // namespace tickrec::client
