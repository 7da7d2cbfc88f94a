// socket(), sendto() and their kin, on the sockets of socket.hpp.
#include <netinet/in.h>
#include <unistd.h>

#include "game/runtime/open_files.hpp"
#include "game/server/socket.hpp"

namespace tickrec::ingame {
namespace {

constexpr int kTypeFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

// `act` gives a negative errno if it fails.
int on_socket(int descriptor, const auto& act) {
  const SharedDescription description = description_of(descriptor);
  if (auto* const socket = dynamic_cast<Socket*>(description.get())) return to_int(act(*socket));
  const bool is_open = description || file_of(descriptor) != nullptr ||
                       descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO;
  return to_int(is_open ? -ENOTSOCK : -EBADF);
}

int give_address(const wire::Address& address, sockaddr* to, socklen_t* size) {
  if (to == nullptr || size == nullptr) return 0;
  address.view().copy(reinterpret_cast<char*>(to), *size);
  *size = address.size;
  return 0;
}

// A socket of IPv6 can send to an address of IPv4.
int read_destination(const Socket& socket, const msghdr& message, wire::Address& address) {
  const auto* const given = static_cast<const sockaddr_in*>(message.msg_name);
  if (socket.family() != AF_INET6 || message.msg_namelen < sizeof *given ||
      given->sin_family != AF_INET) {
    return read_address(socket.family(), static_cast<const sockaddr*>(message.msg_name),
                        message.msg_namelen, address);
  }
  sockaddr_in6 mapped{.sin6_family = AF_INET6, .sin6_port = given->sin_port};
  mapped.sin6_addr.s6_addr32[2] = htonl(UINT16_MAX);
  mapped.sin6_addr.s6_addr32[3] = given->sin_addr.s_addr;
  return read_address(AF_INET6, reinterpret_cast<sockaddr*>(&mapped), sizeof mapped, address);
}

int64_t send_message(Socket& socket, const msghdr& message, int flags) {
  if ((flags & MSG_OOB) != 0) return refuse("MSG_OOB", EOPNOTSUPP);
  if (message.msg_controllen > 0) return refuse("sendmsg with control messages", EOPNOTSUPP);
  Transfer transfer{{message.msg_iov, message.msg_iovlen}, flags};
  if (message.msg_name != nullptr && !socket.is_stream()) {
    if (const int valid = read_destination(socket, message, transfer.peer); valid < 0) return valid;
  }
  return write_to(socket, transfer);
}

int64_t receive_message(Socket& socket, msghdr& message, int flags) {
  if ((flags & MSG_OOB) != 0) return -EINVAL;
  if ((flags & MSG_ERRQUEUE) != 0) return -EAGAIN;
  Transfer transfer{{message.msg_iov, message.msg_iovlen}, flags};
  const int64_t count = read_from(socket, transfer);
  if (count < 0) return count;
  give_address(transfer.peer, static_cast<sockaddr*>(message.msg_name), &message.msg_namelen);
  message.msg_controllen = 0;
  message.msg_flags = transfer.was_cut ? MSG_TRUNC : 0;
  return count;
}

// `move` is also told whether it has the first.
int64_t one_by_one(std::span<mmsghdr> messages, const auto& move) {
  int64_t done = 0;
  for (mmsghdr& message : messages) {
    const int64_t count = move(message.msg_hdr, done == 0);
    if (count < 0) return done > 0 ? done : count;
    message.msg_len = static_cast<unsigned>(count);
    ++done;
  }
  return done;
}

int make_socket(int family, int type, int protocol, int flags) {
  if (!allocates_in_world()) return -EACCES;
  const bool is_internet = family == AF_INET || family == AF_INET6;
  if (!is_internet && family != AF_UNIX)
    return refuse("a socket of family " + std::to_string(family), EAFNOSUPPORT);
  if (type == SOCK_STREAM && (protocol == 0 || protocol == IPPROTO_TCP))
    return add_descriptor(make_stream_socket(family), flags);
  if (is_internet && type == SOCK_DGRAM && (protocol == 0 || protocol == IPPROTO_UDP))
    return add_descriptor(make_datagram_socket(family), flags);
  return refuse("a socket that is not for UDP, TCP or a Unix stream", EPROTONOSUPPORT);
}

}  // namespace

extern "C" {

int __wrap_socket(int family, int type, int protocol) {
  return to_int(make_socket(family, type & ~kTypeFlags, protocol, type & kTypeFlags));
}

int __wrap_bind(int descriptor, const sockaddr* given, socklen_t size) {
  return on_socket(descriptor, [&](Socket& socket) {
    wire::Address address;
    const int valid = read_address(socket.family(), given, size, address);
    return valid < 0 ? valid : socket.bind(address);
  });
}

int __wrap_listen(int descriptor, int backlog) {
  return on_socket(descriptor, [&](Socket& socket) { return socket.listen(backlog); });
}

int __wrap_connect(int descriptor, const sockaddr* given, socklen_t size) {
  return on_socket(descriptor, [&](Socket& socket) -> int64_t {
    wire::Address address;
    if (const int valid = read_address(socket.family(), given, size, address); valid < 0)
      return valid;
    const int begun = socket.connect(address);
    if ((begun != -EINPROGRESS && begun != -EALREADY) || !socket.is_blocking) return begun;
    const int64_t outcome = retry(socket, true, socket.write_timeout_ns, "connect", [&] {
      return socket.events() == 0 ? -EAGAIN : socket.connect(address);
    });
    return outcome == -EAGAIN ? -EINPROGRESS : outcome;
  });
}

int __wrap_accept4(int descriptor, sockaddr* peer, socklen_t* size, int flags) {
  return on_socket(descriptor, [&](Socket& socket) -> int64_t {
    if ((flags & ~kTypeFlags) != 0) return -EINVAL;
    std::shared_ptr<Socket> connection;
    const int64_t result = retry(socket, true, socket.read_timeout_ns, "accept",
                                 [&] { return socket.accept(connection); });
    if (result < 0) return result;
    const wire::Address remote = connection->remote_address();
    give_address(remote.size > 0 ? remote : any_address(socket.family()), peer, size);
    return add_descriptor(std::move(connection), flags);
  });
}

int __wrap_accept(int descriptor, sockaddr* peer, socklen_t* size) {
  return __wrap_accept4(descriptor, peer, size, 0);
}

int __wrap_shutdown(int descriptor, int how) {
  return on_socket(descriptor, [&](Socket& socket) {
    if (how < SHUT_RD || how > SHUT_RDWR) return -EINVAL;
    return socket.shut_down(how != SHUT_WR, how != SHUT_RD);
  });
}

int __wrap_getsockname(int descriptor, sockaddr* to, socklen_t* size) {
  return on_socket(descriptor,
                   [&](Socket& socket) { return give_address(socket.local_address(), to, size); });
}

int __wrap_getpeername(int descriptor, sockaddr* to, socklen_t* size) {
  return on_socket(descriptor, [&](Socket& socket) {
    const wire::Address remote = socket.remote_address();
    return remote.size > 0 ? give_address(remote, to, size) : -ENOTCONN;
  });
}

int __wrap_setsockopt(int descriptor, int level, int name, const void* value, socklen_t size) {
  return on_socket(descriptor, [&](Socket& socket) {
    return socket.set_option(level, name, {static_cast<const char*>(value), size});
  });
}

int __wrap_getsockopt(int descriptor, int level, int name, void* to, socklen_t* size) {
  return on_socket(descriptor, [&](Socket& socket) {
    std::string value;
    const int result = socket.get_option(level, name, value);
    if (result == 0) *size = value.copy(static_cast<char*>(to), *size);
    return result;
  });
}

ssize_t __wrap_sendmsg(int descriptor, const msghdr* message, int flags) {
  return on_socket(descriptor,
                   [&](Socket& socket) { return send_message(socket, *message, flags); });
}

ssize_t __wrap_sendto(int descriptor, const void* from, size_t size, int flags,
                      const sockaddr* peer, socklen_t peer_size) {
  iovec part{const_cast<void*>(from), size};
  const msghdr message{const_cast<sockaddr*>(peer), peer_size, &part, 1};
  return __wrap_sendmsg(descriptor, &message, flags);
}

ssize_t __wrap_send(int descriptor, const void* from, size_t size, int flags) {
  return __wrap_sendto(descriptor, from, size, flags, nullptr, 0);
}

int __wrap_sendmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags) {
  return on_socket(descriptor, [&](Socket& socket) {
    return one_by_one({messages, count},
                      [&](msghdr& message, bool) { return send_message(socket, message, flags); });
  });
}

ssize_t __wrap_recvmsg(int descriptor, msghdr* message, int flags) {
  return on_socket(descriptor,
                   [&](Socket& socket) { return receive_message(socket, *message, flags); });
}

ssize_t __wrap_recvfrom(int descriptor, void* to, size_t room, int flags, sockaddr* peer,
                        socklen_t* peer_size) {
  iovec part{to, room};
  const bool wants_peer = peer != nullptr && peer_size != nullptr;
  msghdr message{peer, wants_peer ? *peer_size : 0, &part, 1};
  const ssize_t count = __wrap_recvmsg(descriptor, &message, flags);
  if (count >= 0 && wants_peer) *peer_size = message.msg_namelen;
  return count;
}

ssize_t __wrap_recv(int descriptor, void* to, size_t room, int flags) {
  return __wrap_recvfrom(descriptor, to, room, flags, nullptr, nullptr);
}

// As in the kernel, the time is looked at only after each datagram.
int __wrap_recvmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags, timespec* limit) {
  const int64_t deadline_ns = limit != nullptr ? now_ns() + duration_ns(*limit) : kNever;
  return on_socket(descriptor, [&](Socket& socket) {
    return one_by_one({messages, count}, [&](msghdr& message, bool is_first) -> int64_t {
      if (!is_first && now_ns() >= deadline_ns) return -EAGAIN;
      const bool may_wait = is_first || (flags & MSG_WAITFORONE) == 0;
      return receive_message(socket, message, may_wait ? flags : flags | MSG_DONTWAIT);
    });
  });
}

// The names that fortified builds use.
ssize_t __wrap___recv_chk(int descriptor, void* to, size_t room, size_t /*known*/, int flags) {
  return __wrap_recv(descriptor, to, room, flags);
}

ssize_t __wrap___recvfrom_chk(int descriptor, void* to, size_t room, size_t /*known*/, int flags,
                              sockaddr* peer, socklen_t* peer_size) {
  return __wrap_recvfrom(descriptor, to, room, flags, peer, peer_size);
}

}  // extern "C"
}  // namespace tickrec::ingame
