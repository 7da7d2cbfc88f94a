#pragma once

#include <memory>
#include <set>
#include <utility>

#include "base/bytes.hpp"
#include "os/credentials.hpp"
#include "os/openssl.hpp"

namespace tickrec::os {

using RevokedCertificates = std::set<Bytes>;  // By digest.

// What a client got from its last full handshake. Every server with that certificate takes it in
// place of another, which spares the client reading the certificate and checking two signatures.
using Ticket = std::shared_ptr<SSL_SESSION>;

// One connection's TLS, as a filter between buffers. The caller moves the bytes, so that a socket
// gets a few large writes in place of one for each 16 kB record.
class TlsSession {
 public:
  // If there is a `ticket`, it is offered, and replaced by any that the server gives.
  TlsSession(openssl::Owned<SSL> session, std::shared_ptr<const RevokedCertificates> revoked,
             std::shared_ptr<Ticket> ticket);
  TlsSession(const TlsSession&) = delete;

  // Takes bytes from the peer and appends what they decrypt to. Throws kUnavailable if the peer is
  // not trusted or breaks the protocol.
  void receive(BytesView encrypted, Bytes& plain);
  // Whether the handshake is over, so that send() may be called.
  bool ready() const { return SSL_is_init_finished(session_.get()) == 1; }
  bool is_resumed() const { return SSL_session_reused(session_.get()) == 1; }
  void send(BytesView plain);
  // What there is to write to the peer.
  Bytes take_output() { return std::exchange(output_, {}); }

 private:
  static const BIO_METHOD* buffer_method();
  void require_unrevoked();
  void keep_ticket();

  std::shared_ptr<const RevokedCertificates> revoked_;
  std::shared_ptr<Ticket> ticket_;  // Null once no new one can come.
  Bytes peer_digest_;
  BytesView input_;  // What is left of receive()'s argument.
  Bytes output_;
  openssl::Owned<SSL> session_;
};

// TLS 1.3 in which a server proves that it belongs to the cluster. Which server it is does not
// matter, since objects are checked by their hash. Clients prove themselves by token.
class TlsContext {
 public:
  // A web server also takes TLS 1.2, which is the most that some proxies offer by default.
  enum class Side : uint8_t { kClient, kServer, kWebServer };

  // Throws kInvalid if the credentials that this side needs are missing or malformed.
  TlsContext(Side side, const Credentials& credentials);
  // `revoked` may grow while the session lasts.
  std::unique_ptr<TlsSession> open(
      std::shared_ptr<const RevokedCertificates> revoked = nullptr) const;

 private:
  Side side_;
  openssl::Owned<SSL_CTX> context_;
  std::shared_ptr<Ticket> ticket_;  // A client's.
};

}  // namespace tickrec::os
