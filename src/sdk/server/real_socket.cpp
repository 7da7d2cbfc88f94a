#include "sdk/server/real_socket.hpp"

#include <netdb.h>
#include <sys/un.h>

#include <filesystem>

#include "base/log.hpp"

namespace tickrec::server {
namespace {

// A step's datagrams wait in the kernel, which gives as much of this as it is allowed to.
constexpr int kDatagramBufferBytes = 4 << 20;

int64_t or_negative_errno(int64_t result) { return result < 0 ? -errno : result; }

// A server removes an earlier run's file before it binds, but a take-over starts later than that.
void remove_dead_socket_file(const wire::SocketSetUp& set_up) {
  if (set_up.family != AF_UNIX) return;
  const BytesView name = set_up.local.view().substr(
      std::min<size_t>(set_up.local.view().size(), offsetof(sockaddr_un, sun_path)));
  const std::filesystem::path path(name.substr(0, name.find('\0')));
  const Fd probe(socket(AF_UNIX, set_up.type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  std::error_code ignored;
  if (is_socket(symlink_status(path, ignored)) &&
      connect(probe.get(), set_up.local.get(), set_up.local.view().size()) != 0 &&
      errno == ECONNREFUSED)
    remove(path, ignored);
}

}  // namespace

Fd open_socket(const wire::SocketSetUp& set_up) {
  Fd fd(socket(set_up.family, set_up.type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!fd) return fd;
  const int on = 1;
  setsockopt(fd.get(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on);
  for (const wire::SocketOption& option : set_up.options) {
    if (option.size > 0) set_option(fd.get(), option);
  }
  for (const int buffer : {SO_RCVBUF, SO_SNDBUF}) {
    if (set_up.type == SOCK_DGRAM)
      setsockopt(fd.get(), SOL_SOCKET, buffer, &kDatagramBufferBytes, sizeof(int));
  }
  return fd;
}

Fd open_port(const wire::SocketSetUp& set_up) {
  remove_dead_socket_file(set_up);
  Fd fd = open_socket(set_up);
  if (!fd || bind(fd.get(), set_up.local.get(), set_up.local.view().size()) != 0 ||
      (set_up.backlog > 0 && listen(fd.get(), set_up.backlog) != 0)) {
    const int error = errno;
    const std::string doing =
        fmt::format("open {}, as the recorded server had", to_text(set_up.local));
    errno = error;
    fail_errno(doing);
  }
  return fd;
}

void set_option(int fd, const wire::SocketOption& option) {
  const auto size = std::min<socklen_t>(option.size, option.value.size());
  if (setsockopt(fd, option.level, option.name, option.value.data(), size) != 0) {
    log::warning("a socket option was not set", "level", option.level, "option", option.name, "why",
                 std::strerror(errno));
  }
}

wire::Address local_address(int fd) {
  wire::Address address{.size = sizeof address.bytes};
  return getsockname(fd, address.get(), &address.size) == 0 ? address : wire::Address{};
}

std::string to_text(const wire::Address& address) {
  std::array<char, NI_MAXHOST> host{}, port{};
  getnameinfo(address.get(), address.view().size(), host.data(), host.size(), port.data(),
              port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  return fmt::format("port {} of {}", port.data(), host.data());
}

int64_t receive_from(int fd, std::span<char> to, wire::Address& sender, Durations* waits) {
  sender = {};
  iovec room{to.data(), to.size()};
  struct {
    alignas(cmsghdr) std::array<char, CMSG_LEN(0)> header;
    timespec arrival;
  } stamp{};
  msghdr message{sender.get(), sizeof sender.bytes, &room, 1, &stamp, sizeof stamp, 0};
  const int64_t size = or_negative_errno(recvmsg(fd, &message, 0));
  sender.size = message.msg_namelen;
  const cmsghdr* const note = CMSG_FIRSTHDR(&message);
  if (size > 0 && waits != nullptr && note != nullptr && note->cmsg_level == SOL_SOCKET &&
      note->cmsg_type == SCM_TIMESTAMPNS) {
    waits->add(std::chrono::system_clock::now().time_since_epoch() -
               std::chrono::seconds(stamp.arrival.tv_sec) -
               std::chrono::nanoseconds(stamp.arrival.tv_nsec));
  }
  return size;
}

int64_t send_to(int fd, BytesView bytes, const wire::Address& address) {
  return or_negative_errno(sendto(fd, bytes.data(), bytes.size(), MSG_NOSIGNAL,
                                  address.size > 0 ? address.get() : nullptr,
                                  address.view().size()));
}

Fd accept_from(int fd, wire::Address& peer) {
  peer = {.size = sizeof peer.bytes};
  return Fd(accept4(fd, peer.get(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

}  // namespace tickrec::server
