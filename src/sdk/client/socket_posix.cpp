#include <netinet/tcp.h>
#include <poll.h>

#include "sdk/client/socket.hpp"

namespace tickrec::client {
namespace {

constexpr int kKernelBacklogBytes = 32 << 10;

size_t bytes_moved(ssize_t result) {
  if (result < 0 && (errno == EAGAIN || errno == EINTR)) return 0;
  if (result <= 0) fail(Cause::kUnavailable, "the connection has ended");
  return result;
}

}  // namespace

void start_sockets() {}

Fd SocketAddress::open_socket() const {
  return {::socket(storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
          "open a socket"};
}

Socket::Socket(SocketAddress peer) : Socket(peer.open_socket()) {
  if (::connect(fd(), peer.get(), peer.size) != 0 && errno != EINPROGRESS)
    fail(Cause::kUnavailable, "could not connect");
}

Socket::Socket(Fd accepted) : socket_(std::move(accepted)) {
  const int on = 1;
  ::setsockopt(fd(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  ::setsockopt(fd(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kKernelBacklogBytes, sizeof(int));
}

size_t Socket::receive(std::span<char> buffer) {
  return bytes_moved(::recv(socket_.get(), buffer.data(), buffer.size(), 0));
}

size_t Socket::send(BytesView bytes) {
  return bytes_moved(::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

void Socket::wait(bool to_send, std::chrono::milliseconds at_most) const {
  pollfd socket{.fd = fd(), .events = POLLIN};
  if (to_send) socket.events |= POLLOUT;
  ::poll(&socket, 1, static_cast<int>(at_most.count()));
}

}  // namespace tickrec::client
