#pragma once

#ifdef _WIN32
#include <ws2tcpip.h>
#else
#include <netdb.h>

#include "base/fd.hpp"
#endif

#include <chrono>
#include <span>
#include <vector>

#include "base/bytes.hpp"

// All that the client library asks of an operating system. socket_posix.cpp and socket_windows.cpp
// hold what differs.
namespace tickrec::client {

// Readies the system's sockets, if it has not yet. Throws kSystem.
void start_sockets();

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  // Every address of "host:port", best first. It waits unless the host is a number. Throws
  // kUnavailable if there is none.
  static std::vector<SocketAddress> resolve(std::string_view address);
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
#ifndef _WIN32
  // A non-blocking TCP socket of this address's family.
  Fd open_socket() const;
#endif
};

// One TCP connection. The system holds little that is unsent, so that a slow link backs up where it
// can be dropped. Only wait() waits. Once it has failed or ended, the others throw kUnavailable.
class Socket {
 public:
  // Starts connecting.
  explicit Socket(SocketAddress peer);
  Socket(const Socket&) = delete;

  // Each returns how many bytes it moved, which is 0 if it would have to wait.
  size_t receive(std::span<char> buffer);
  size_t send(BytesView bytes);
  // Until something arrives or, if `to_send`, there is room to send.
  void wait(bool to_send, std::chrono::milliseconds at_most) const;

#ifdef _WIN32
  ~Socket();

 private:
  bool is_connected();

  SOCKET socket_;
  bool connected_ = false;
#else
  explicit Socket(Fd accepted);
  int fd() const { return socket_.get(); }

 private:
  Fd socket_;
#endif
};

}  // namespace tickrec::client
