#pragma once

#include <sys/socket.h>

#include <functional>
#include <optional>
#include <vector>

#include "base/fd.hpp"
#include "os/openssl.hpp"
#include "sdk/shared_memory/messages.hpp"

namespace tickrec::client {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  // Every address of "host:port", best first. It waits unless the host is a number. Throws
  // kUnavailable if there is none.
  static std::vector<SocketAddress> resolve(std::string_view address);
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  // A non-blocking TCP socket of this address's family.
  Fd open_socket() const;
};

// TLS 1.3 over a non-blocking socket. The key in a client's ticket is the pre-shared key, so each
// end proves to the other that it knows the ticket, and a room needs no certificate.
// Nothing here waits. Once the connection has failed or ended, calls throw kUnavailable.
class SecureStream {
 public:
  using FindKey = std::function<std::optional<shared_memory::ClientKey>(uint32_t client)>;

  // The client's end, which starts connecting.
  SecureStream(SocketAddress upload_receiver, const shared_memory::Ticket& ticket);
  // The receiver's end of a socket that it has accepted.
  SecureStream(Fd socket, FindKey find_key);
  SecureStream(const SecureStream&) = delete;

  int fd() const { return socket_.get(); }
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

  Fd socket_;
  FindKey find_key_;
  uint32_t client_ = 0;
  os::openssl::Owned<SSL> tls_;
  Bytes unsent_;
  size_t sent_bytes_ = 0;  // Of unsent_.
};

}  // namespace tickrec::client
