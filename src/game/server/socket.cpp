#include "game/server/socket.hpp"

#include <netinet/in.h>
#include <sys/un.h>

#include "game/runtime/process.hpp"
#include "game/server/address_texts.hpp"
#include "game/server/events.hpp"
#include "game/server/lasting.hpp"

namespace tickrec::ingame {
namespace {

using Kind = wire::SocketRequest::Kind;

Lasting<std::map<uint32_t, Socket*>> sockets_by_id;
uint32_t sockets_made = 0;

wire::Address address_from(const auto& value, size_t size) {
  wire::Address address{.size = static_cast<uint32_t>(size)};
  std::memcpy(address.bytes.data(), &value, size);
  return address;
}

// What the reading is filed under.
std::string subject_of(const wire::SocketRequest& request) {
  constexpr std::array kVerbs{"bound to ", "listening on ", "connected to "};
  return std::string(request.socket.type == SOCK_DGRAM ? "a UDP socket " : "a stream socket ") +
         kVerbs.at(static_cast<size_t>(request.kind)) + host_text_of(request.address) + " port " +
         std::to_string(port_in(request.address));
}

wire::SocketSetUp* port_of(uint32_t id) {
  auto* const found = std::ranges::find(ports.bound, id, &wire::SocketSetUp::id);
  return found != ports.bound.end() ? found : nullptr;
}

}  // namespace

Socket::Socket(int family, int type, uint32_t id) {
  while (id == 0 || with_id(id) != nullptr) id = wire::kFirstOwnSocket | sockets_made++;
  set_up_ = {.id = id, .family = family, .type = type};
  sockets_by_id->emplace(id, this);
}

Socket::~Socket() {
  sockets_by_id->erase(id());
  if (wire::SocketSetUp* const port = port_of(id())) *port = {};
  if (is_on_host()) order_host(wire::Order::Kind::kClose, id());
}

Socket* Socket::with_id(uint32_t id) {
  const auto found = sockets_by_id->find(id);
  return found != sockets_by_id->end() ? found->second : nullptr;
}

const std::map<uint32_t, Socket*>& Socket::all() { return *sockets_by_id; }

int Socket::bind(const wire::Address& address) {
  if (is_on_host()) return -EINVAL;
  const int result = ask_host(Kind::kBind, address);
  return result == 0 && set_up_.type == SOCK_DGRAM ? list_as_port() : result;
}

int Socket::ask_host(Kind kind, const wire::Address& address) {
  wire::SocketRequest request{kind, set_up_, address};
  const int64_t result =
      ask_loader(Request::kSocket, subject_of(request).c_str(), 0, &request, sizeof request);
  if (result < 0) return static_cast<int>(result);
  // The doctor has no host, and so no answer.
  if (result > 0) {
    set_up_.local = address_from(request, std::min<size_t>(result, sizeof address.bytes));
  } else if (!is_on_host()) {
    set_up_.local = kind == Kind::kBind ? address : any_address(family());
  }
  return 0;
}

int Socket::list_as_port() {
  wire::SocketSetUp* port = port_of(id());
  if (port == nullptr) port = port_of(0);
  if (port == nullptr) return refuse("more than 32 ports", ENOBUFS);
  *port = set_up_;
  return 0;
}

bool Socket::is_port() const { return port_of(id()) != nullptr; }

wire::Address Socket::local_address() const {
  return is_on_host() ? set_up_.local : any_address(family());
}

wire::Address any_address(int family) {
  wire::Address address;
  address.size = family == AF_INET    ? sizeof(sockaddr_in)
                 : family == AF_INET6 ? sizeof(sockaddr_in6)
                                      : sizeof(sa_family_t);
  address.get()->sa_family = family;
  return address;
}

int read_address(int family, const sockaddr* given, socklen_t size, wire::Address& address) {
  if (given == nullptr) return -EFAULT;
  if (size < any_address(family).size) return -EINVAL;
  if (given->sa_family != family) return -EAFNOSUPPORT;
  if (family == AF_INET) {
    const auto& in = *reinterpret_cast<const sockaddr_in*>(given);
    address = address_from(sockaddr_in{AF_INET, in.sin_port, in.sin_addr, {}}, sizeof in);
  } else if (family == AF_INET6) {
    sockaddr_in6 in = *reinterpret_cast<const sockaddr_in6*>(given);
    in.sin6_flowinfo = 0;
    if (!IN6_IS_ADDR_LINKLOCAL(&in.sin6_addr) && !IN6_IS_ADDR_MULTICAST(&in.sin6_addr))
      in.sin6_scope_id = 0;
    address = address_from(in, sizeof in);
  } else {
    if (size > sizeof(sockaddr_un)) return -EINVAL;
    const char* const path = reinterpret_cast<const sockaddr_un*>(given)->sun_path;
    size_t length = size - sizeof(sa_family_t);
    if (length > 0 && *path != '\0') length = strnlen(path, length);
    address = address_from(*given, sizeof(sa_family_t) + length);
  }
  return 0;
}

}  // namespace tickrec::ingame
