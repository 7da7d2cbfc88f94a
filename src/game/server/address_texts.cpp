#include "game/server/address_texts.hpp"

#include <arpa/inet.h>

namespace tickrec::ingame {

wire::Address parse_address(const std::string& text, uint16_t port) {
  wire::Address address;
  sockaddr_in four{AF_INET, htons(port)};
  sockaddr_in6 six{AF_INET6, htons(port)};
  if (inet_aton(text.c_str(), &four.sin_addr) == 1) {
    std::memcpy(address.bytes.data(), &four, address.size = sizeof four);
  } else if (inet_pton(AF_INET6, text.c_str(), &six.sin6_addr) == 1) {
    std::memcpy(address.bytes.data(), &six, address.size = sizeof six);
  }
  return address;
}

std::string_view host_bytes_of(const wire::Address& address) {
  return address.get()->sa_family == AF_INET
             ? address.view().substr(offsetof(sockaddr_in, sin_addr), sizeof(in_addr))
             : address.view().substr(offsetof(sockaddr_in6, sin6_addr), sizeof(in6_addr));
}

std::string host_text_of(const wire::Address& address) {
  const int family = address.get()->sa_family;
  if (address.size == 0) return "";
  if (family == AF_UNIX) return std::string(address.view().substr(sizeof(sa_family_t)));
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(family, host_bytes_of(address).data(), text.data(), text.size());
  return text.data();
}

uint16_t port_in(const wire::Address& address) {
  if (address.get()->sa_family == AF_UNIX) return 0;
  return ntohs(reinterpret_cast<const sockaddr_in*>(address.get())->sin_port);
}

extern "C" {

extern const in6_addr __wrap_in6addr_any = IN6ADDR_ANY_INIT;
extern const in6_addr __wrap_in6addr_loopback = IN6ADDR_LOOPBACK_INIT;

const char* __wrap_inet_ntoa(in_addr address) {
  thread_local std::array<char, INET_ADDRSTRLEN> text;
  return inet_ntop(AF_INET, &address, text.data(), text.size());
}

}  // extern "C"
}  // namespace tickrec::ingame
