#include "base/error.hpp"
#include "sdk/client/socket.hpp"

namespace tickrec::client {
namespace {

// Windows cannot limit unsent bytes alone. This counts those in flight too.
constexpr int kSendBufferBytes = 128 << 10;

size_t bytes_moved(int result) {
  if (result == SOCKET_ERROR && ::WSAGetLastError() == WSAEWOULDBLOCK) return 0;
  if (result <= 0) fail(Cause::kUnavailable, "the connection has ended");
  return static_cast<size_t>(result);
}

void set_option(SOCKET socket, int level, int name, int value) {
  ::setsockopt(socket, level, name, reinterpret_cast<const char*>(&value), sizeof value);
}

fd_set set_of(SOCKET socket) { return {1, {socket}}; }

}  // namespace

// Never undone, so that the game's own WSACleanup() cannot close a client's socket.
void start_sockets() {
  static const int error = [] {
    WSADATA unused;
    return ::WSAStartup(MAKEWORD(2, 2), &unused);
  }();
  if (error != 0) fail(Cause::kSystem, "could not start Winsock: error {}", error);
}

Socket::Socket(SocketAddress peer)
    : socket_(::WSASocketW(peer.storage.ss_family, SOCK_STREAM, 0, nullptr, 0,
                           WSA_FLAG_OVERLAPPED | WSA_FLAG_NO_HANDLE_INHERIT)) {
  if (socket_ == INVALID_SOCKET)
    fail(Cause::kSystem, "could not open a socket: error {}", ::WSAGetLastError());
  set_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket_, SOL_SOCKET, SO_SNDBUF, kSendBufferBytes);
  u_long on = 1;
  if (::ioctlsocket(socket_, FIONBIO, &on) != 0 ||
      (::connect(socket_, peer.get(), peer.size) != 0 && ::WSAGetLastError() != WSAEWOULDBLOCK)) {
    ::closesocket(socket_);
    fail(Cause::kUnavailable, "could not connect");
  }
}

Socket::~Socket() { ::closesocket(socket_); }

size_t Socket::receive(std::span<char> buffer) {
  if (!is_connected()) return 0;
  return bytes_moved(::recv(socket_, buffer.data(), static_cast<int>(buffer.size()), 0));
}

size_t Socket::send(BytesView bytes) {
  if (!is_connected()) return 0;
  return bytes_moved(::send(socket_, bytes.data(), static_cast<int>(bytes.size()), 0));
}

void Socket::wait(bool to_send, std::chrono::milliseconds at_most) const {
  WSAPOLLFD socket{.fd = socket_, .events = POLLIN};
  if (to_send) socket.events |= POLLOUT;
  ::WSAPoll(&socket, 1, static_cast<int>(at_most.count()));
}

// recv() and send() fail alike while a socket connects and after it could not. select() tells.
bool Socket::is_connected() {
  if (connected_) return true;
  fd_set made = set_of(socket_);
  fd_set failed = set_of(socket_);
  timeval at_once{};
  if (::select(0, nullptr, &made, &failed, &at_once) == SOCKET_ERROR || failed.fd_count > 0)
    fail(Cause::kUnavailable, "could not connect");
  connected_ = made.fd_count > 0;
  return connected_;
}

}  // namespace tickrec::client
