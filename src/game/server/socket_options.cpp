// setsockopt() and getsockopt(). The world keeps each value, and the host sets it on the real
// socket.
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "game/server/socket.hpp"

namespace tickrec::ingame {
namespace {

constexpr int kBufferBytes = 212'992;

struct KnownOption {
  int level;
  int name;
  int at_first = 0;
};

// None of them changes what a call gives back.
// clang-format off
constexpr KnownOption kKnownOptions[] = {
    {SOL_SOCKET, SO_REUSEADDR}, {SOL_SOCKET, SO_REUSEPORT}, {SOL_SOCKET, SO_BROADCAST},
    {SOL_SOCKET, SO_KEEPALIVE}, {SOL_SOCKET, SO_LINGER}, {SOL_SOCKET, SO_PRIORITY},
    {SOL_SOCKET, SO_DONTROUTE}, {SOL_SOCKET, SO_BINDTODEVICE}, {SOL_SOCKET, SO_OOBINLINE},
    {SOL_SOCKET, SO_RCVBUF, kBufferBytes}, {SOL_SOCKET, SO_SNDBUF, kBufferBytes},
    {IPPROTO_IP, IP_TOS}, {IPPROTO_IP, IP_TTL, 64}, {IPPROTO_IP, IP_MTU_DISCOVER, 1},
    {IPPROTO_IP, IP_FREEBIND}, {IPPROTO_IP, IP_MULTICAST_IF}, {IPPROTO_IP, IP_MULTICAST_TTL, 1},
    {IPPROTO_IP, IP_MULTICAST_LOOP, 1}, {IPPROTO_IP, IP_ADD_MEMBERSHIP},
    {IPPROTO_IP, IP_DROP_MEMBERSHIP},
    {IPPROTO_IPV6, IPV6_V6ONLY}, {IPPROTO_IPV6, IPV6_TCLASS}, {IPPROTO_IPV6, IPV6_UNICAST_HOPS, 64},
    {IPPROTO_IPV6, IPV6_MTU_DISCOVER, 1}, {IPPROTO_IPV6, IPV6_MULTICAST_IF},
    {IPPROTO_IPV6, IPV6_MULTICAST_HOPS, 1}, {IPPROTO_IPV6, IPV6_MULTICAST_LOOP, 1},
    {IPPROTO_IPV6, IPV6_JOIN_GROUP}, {IPPROTO_IPV6, IPV6_LEAVE_GROUP},
    {IPPROTO_TCP, TCP_NODELAY}, {IPPROTO_TCP, TCP_CORK}, {IPPROTO_TCP, TCP_QUICKACK, 1},
    {IPPROTO_TCP, TCP_KEEPIDLE, 7200}, {IPPROTO_TCP, TCP_KEEPINTVL, 75},
    {IPPROTO_TCP, TCP_KEEPCNT, 9}, {IPPROTO_TCP, TCP_USER_TIMEOUT}, {IPPROTO_TCP, TCP_DEFER_ACCEPT},
    {IPPROTO_TCP, TCP_FASTOPEN}, {IPPROTO_TCP, TCP_NOTSENT_LOWAT},
};
// clang-format on

const KnownOption* known_option(int level, int name) {
  const auto* const found = std::ranges::find_if(kKnownOptions, [&](const KnownOption& known) {
    return known.level == level && known.name == name;
  });
  return found != std::end(kKnownOptions) ? found : nullptr;
}

int refuse_option(int level, int name) {
  return refuse("socket option " + std::to_string(name) + " of level " + std::to_string(level),
                ENOPROTOOPT);
}

// Its place, or the first that is unused, or null.
wire::SocketOption* place_of(wire::SocketSetUp& socket, int level, int name) {
  auto* const found = std::ranges::find_if(socket.options, [&](const wire::SocketOption& option) {
    return option.size == 0 || (option.level == level && option.name == name);
  });
  return found != socket.options.end() ? found : nullptr;
}

// The option that undoes this one, if it joins a multicast group.
int undoer_of(const wire::SocketOption& option) {
  if (option.level == IPPROTO_IP && option.name == IP_ADD_MEMBERSHIP) return IP_DROP_MEMBERSHIP;
  return option.level == IPPROTO_IPV6 && option.name == IPV6_JOIN_GROUP ? IPV6_LEAVE_GROUP : 0;
}

// A socket has one value of each option, and a list of the groups that it is in.
int keep(wire::SocketSetUp& socket, const wire::SocketOption& option) {
  auto& kept = socket.options;
  const bool leaves = (option.level == IPPROTO_IP && option.name == IP_DROP_MEMBERSHIP) ||
                      (option.level == IPPROTO_IPV6 && option.name == IPV6_LEAVE_GROUP);
  auto* const place = std::ranges::find_if(kept, [&](const wire::SocketOption& other) {
    if (other.size == 0 || other.level != option.level) return other.size == 0;
    if (undoer_of(other) == 0) return other.name == option.name;
    const size_t naming = option.level == IPPROTO_IP ? sizeof(ip_mreq) : sizeof(ipv6_mreq);
    const size_t group = option.level == IPPROTO_IP ? sizeof(in_addr) : sizeof(in6_addr);
    const bool is_any_interface = std::ranges::all_of(std::span(option.value).subspan(group),
                                                      [](char byte) { return byte == 0; });
    return (other.name == option.name && other.value == option.value) ||
           (undoer_of(other) == option.name &&
            std::memcmp(&other.value, &option.value, is_any_interface ? group : naming) == 0);
  });
  const bool is_known = place != kept.end() && place->size > 0;
  if (leaves) {
    if (!is_known) return -EADDRNOTAVAIL;
    *std::shift_left(place, kept.end(), 1) = {};
    return 0;
  }
  if (is_known && undoer_of(option) != 0) return -EADDRINUSE;
  if (place == kept.end()) return refuse("more than 16 options and groups on a socket", ENOBUFS);
  *place = option;
  return 0;
}

int64_t* timeout_of(Socket& socket, int level, int name) {
  if (level == SOL_SOCKET && name == SO_RCVTIMEO) return &socket.read_timeout_ns;
  return level == SOL_SOCKET && name == SO_SNDTIMEO ? &socket.write_timeout_ns : nullptr;
}

}  // namespace

int Socket::set_option(int level, int name, std::string_view value) {
  if (int64_t* const timeout_ns = timeout_of(*this, level, name)) {
    if (value.size() < sizeof(timeval)) return -EINVAL;
    *timeout_ns = duration_ns(wire::take<timeval>(value));
    return 0;
  }
  if (known_option(level, name) == nullptr) return refuse_option(level, name);
  if ((level == IPPROTO_TCP && set_up_.type != SOCK_STREAM) ||
      (level == IPPROTO_IPV6 && family() != AF_INET6))
    return -ENOPROTOOPT;
  wire::SocketOption option{level, name, static_cast<uint32_t>(value.size())};
  if (value.empty() || value.size() > option.value.size()) return -EINVAL;
  value.copy(option.value.data(), value.size());
  if (const int result = keep(set_up_, option); result < 0) return result;
  if (is_port()) list_as_port();
  if (is_on_host()) order_host(wire::Order::Kind::kSetOption, id(), {wire::bytes_of(option)});
  return 0;
}

int Socket::get_option(int level, int name, std::string& value) {
  const auto give = [&](const auto& answer) { return value = wire::bytes_of(answer), 0; };
  if (const int64_t* const timeout_ns = timeout_of(*this, level, name))
    return give(timeval{*timeout_ns / 1'000'000'000, *timeout_ns / 1000 % 1'000'000});
  if (level == SOL_SOCKET) {
    if (name == SO_ERROR) return give(-take_error());
    if (name == SO_TYPE) return give(set_up_.type);
    if (name == SO_DOMAIN) return give(set_up_.family);
    if (name == SO_ACCEPTCONN) return give(set_up_.backlog > 0 ? 1 : 0);
  }
  const KnownOption* const known = known_option(level, name);
  if (known == nullptr) return refuse_option(level, name);
  const wire::SocketOption* const set = place_of(set_up_, level, name);
  if (set == nullptr || set->size == 0)
    return level == SOL_SOCKET && name == SO_LINGER ? give(linger{}) : give(known->at_first);
  std::string_view kept(set->value.data(), set->size);
  // The kernel allows for its own book-keeping.
  if (known->at_first == kBufferBytes) return give(2 * wire::take<uint32_t>(kept));
  value = kept;
  return 0;
}

}  // namespace tickrec::ingame
