#pragma once

#include <functional>
#include <optional>

#include "os/openssl.hpp"
#include "sdk/client/socket.hpp"
#include "sdk/shared_memory/messages.hpp"

namespace tickrec::client {

// TLS 1.3 over a non-blocking socket. The key in a client's ticket is the pre-shared key, so each
// end proves to the other that it knows the ticket, and a room needs no certificate.
// Nothing here waits. Once the connection has failed or ended, calls throw kUnavailable.
class SecureStream {
 public:
  using FindKey = std::function<std::optional<shared_memory::ClientKey>(uint32_t client)>;

  // The client's end, which starts connecting.
  SecureStream(SocketAddress upload_receiver, const shared_memory::Ticket& ticket);
#ifndef _WIN32
  // The receiver's end of a socket that it has accepted.
  SecureStream(Fd socket, FindKey find_key);
  int fd() const { return socket_.fd(); }
#endif
  SecureStream(const SecureStream&) = delete;

  const Socket& socket() const { return socket_; }
  bool established() const { return SSL_is_init_finished(tls_.get()) != 0; }
  // Who the client is. At the receiver's end, it is proven only once established.
  uint32_t client() const { return client_; }

  // Reads once from the socket, moves the handshake on, and appends any plain text to `stream`.
  // Returns how many bytes it read.
  size_t receive(Bytes& stream);
  // Only once established.
  void send(BytesView bytes);
  // Writes what the socket will take, and returns how many bytes are left.
  size_t flush();

 private:
  void start_tls();
  static unsigned offer_key(SSL* tls, const char* hint, char* identity, unsigned identity_room,
                            unsigned char* key, unsigned key_room);
  static unsigned look_up_key(SSL* tls, const char* identity, unsigned char* key,
                              unsigned key_room);

  Socket socket_;
  FindKey find_key_;
  uint32_t client_ = 0;
  os::openssl::Owned<SSL> tls_;
  Bytes unsent_;
  size_t sent_bytes_ = 0;  // Of unsent_.
};

}  // namespace tickrec::client
