#pragma once

#include <memory>
#include <set>
#include <utility>

#include "base/bytes.hpp"
#include "os/credentials.hpp"
#include "os/openssl.hpp"

namespace tickrec::os {

using RevokedCertificates = std::set<Bytes>;  // By digest.

// One connection's TLS, as a filter between buffers. The caller moves the bytes, so that a socket
// gets a few large writes in place of one for each 16 kB record.
class TlsSession {
 public:
  TlsSession(openssl::Owned<SSL> session, std::shared_ptr<const RevokedCertificates> revoked);
  TlsSession(const TlsSession&) = delete;

  // Takes bytes from the peer and appends what they decrypt to. Throws kUnavailable if the peer is
  // not trusted or breaks the protocol.
  void receive(BytesView encrypted, Bytes& plain);
  // Whether the handshake is over, so that send() may be called.
  bool ready() const { return SSL_is_init_finished(session_.get()) == 1; }
  void send(BytesView plain);
  // What there is to write to the peer.
  Bytes take_output() { return std::exchange(output_, {}); }

 private:
  static const BIO_METHOD* buffer_method();
  void require_unrevoked();

  std::shared_ptr<const RevokedCertificates> revoked_;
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
};

}  // namespace tickrec::os
