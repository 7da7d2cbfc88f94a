#include "os/tls.hpp"

#include <openssl/err.h>

#include <array>

#include "base/error.hpp"

namespace tickrec::os {
namespace {

using openssl::check;

constexpr size_t kRecordOverheadBytes = 22;  // A header, a type and a tag.

void trust_cluster(SSL_CTX* context, const Credentials& credentials) {
  if (credentials.authority.empty()) {
    fail(Cause::kInvalid,
         "the setting 'authority' is needed to reach another machine; use a "
         "settings file from 'tickrec init' or 'tickrec token'");
  }
  const auto authority = openssl::read_certificate(credentials.authority);
  check(X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get()) == 1,
        "trust the cluster's certificate");
  // A machine with a wrong clock must still record.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_NO_CHECK_TIME);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
}

void present_certificate(SSL_CTX* context, const Credentials& credentials) {
  if (credentials.certificate.empty() || credentials.private_key.empty()) {
    fail(Cause::kInvalid,
         "the settings 'certificate' and 'private_key' are needed to listen off "
         "loopback; use the server.toml that 'tickrec init' made");
  }
  const auto certificate = openssl::read_certificate(credentials.certificate);
  const auto key = openssl::read_private_key(credentials.private_key);
  check(SSL_CTX_use_cert_and_key(context, certificate.get(), key.get(), nullptr, 1) == 1,
        "use the server's certificate");
  SSL_CTX_set_num_tickets(context, 0);
}

// Their key comes from the certificate's, so only a server that could make a full handshake can
// read a ticket. Each connection still has its own key exchange.
void give_tickets(SSL_CTX* context, const Credentials& credentials) {
  constexpr size_t kKeyBytes = 80;  // A name, and keys to sign and to encrypt.
  const std::string secret = "tickrec tickets" + credentials.private_key + credentials.certificate;
  std::array<unsigned char, kKeyBytes> keys{};
  const openssl::Owned<EVP_MD_CTX> hash(EVP_MD_CTX_new());
  const auto use_without_renewing = [](SSL*, SSL_SESSION*, const unsigned char*, size_t,
                                       SSL_TICKET_STATUS status, void*) -> SSL_TICKET_RETURN {
    const bool is_read = status == SSL_TICKET_SUCCESS || status == SSL_TICKET_SUCCESS_RENEW;
    return is_read ? SSL_TICKET_RETURN_USE : SSL_TICKET_RETURN_IGNORE_RENEW;
  };
  check(hash != nullptr && EVP_DigestInit_ex(hash.get(), EVP_shake256(), nullptr) == 1 &&
            EVP_DigestUpdate(hash.get(), secret.data(), secret.size()) == 1 &&
            EVP_DigestFinalXOF(hash.get(), keys.data(), keys.size()) == 1 &&
            SSL_CTX_set_tlsext_ticket_keys(context, keys.data(), keys.size()) == 1 &&
            SSL_CTX_set_session_ticket_cb(context, nullptr, use_without_renewing, nullptr) == 1 &&
            SSL_CTX_set_num_tickets(context, 1) == 1,
        "set up TLS tickets");
}

// A connection that ends abruptly spoils the session that it has, so each gets a copy.
Ticket copy_of(const SSL_SESSION* session) { return {SSL_SESSION_dup(session), SSL_SESSION_free}; }

}  // namespace

// OpenSSL's own memory BIO would copy and clear every byte twice more, and each idle connection
// would keep the largest buffers that it had ever needed.
const BIO_METHOD* TlsSession::buffer_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* const method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "tickrec");
    check(method != nullptr, "set up TLS");
    BIO_meth_set_write(method, [](BIO* bio, const char* bytes, int size) {
      static_cast<TlsSession*>(BIO_get_data(bio))->output_.append(bytes, size);
      return size;
    });
    BIO_meth_set_read(method, [](BIO* bio, char* bytes, int size) {
      BytesView& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      const size_t count = input.copy(bytes, size);
      input.remove_prefix(count);
      BIO_clear_retry_flags(bio);
      if (count == 0) BIO_set_retry_read(bio);
      return count == 0 ? -1 : static_cast<int>(count);
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  return kMethod;
}

TlsSession::TlsSession(openssl::Owned<SSL> session,
                       std::shared_ptr<const RevokedCertificates> revoked,
                       std::shared_ptr<Ticket> ticket)
    : revoked_(std::move(revoked)), ticket_(std::move(ticket)), session_(std::move(session)) {
  if (ticket_ && *ticket_) SSL_set_session(session_.get(), copy_of(ticket_->get()).get());
  BIO* const buffers = BIO_new(buffer_method());
  check(buffers != nullptr, "start TLS");
  BIO_set_data(buffers, this);
  BIO_set_init(buffers, 1);
  SSL_set_bio(session_.get(), buffers, buffers);
  SSL_do_handshake(session_.get());  // A client writes its first message.
}

void TlsSession::require_unrevoked() {
  if (!ready()) return;  // Until then, the certificate may be that of a ticket which is declined.
  const X509* const peer = SSL_get0_peer_certificate(session_.get());
  if (!revoked_ || revoked_->empty() || peer == nullptr) return;
  if (peer_digest_.empty()) peer_digest_ = openssl::key_digest(*peer);
  if (revoked_->contains(peer_digest_)) fail(Cause::kUnavailable, "its certificate was revoked");
}

void TlsSession::keep_ticket() {
  if (!ticket_ || !ready()) return;
  const SSL_SESSION* const session = SSL_get0_session(session_.get());
  if (SSL_SESSION_has_ticket(session) != 1) return;
  if (!is_resumed()) *ticket_ = copy_of(session);
  ticket_ = nullptr;
}

void TlsSession::receive(BytesView encrypted, Bytes& plain) {
  input_ = encrypted;
  ERR_clear_error();  // SSL_get_error would blame this session for an older failure.
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  int count = 0;
  while ((count = SSL_read(session_.get(), record.data(), record.size())) > 0) {
    plain.append(record.data(), count);
  }
  input_ = {};  // OpenSSL has taken it all, unless the session is over.
  require_unrevoked();
  if (SSL_get_error(session_.get(), count) == SSL_ERROR_WANT_READ) return keep_ticket();
  if (SSL_get_verify_result(session_.get()) != X509_V_OK) {
    fail(Cause::kUnavailable, "its certificate is not from this cluster");
  }
  fail(Cause::kUnavailable, "TLS failed: {}", openssl::last_error());
}

void TlsSession::send(BytesView plain) {
  require_unrevoked();
  const size_t records = plain.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1;
  output_.reserve(output_.size() + plain.size() + records * kRecordOverheadBytes);
  size_t written = 0;
  if (!plain.empty() && SSL_write_ex(session_.get(), plain.data(), plain.size(), &written) != 1) {
    fail(Cause::kUnavailable, "TLS failed: {}", openssl::last_error());
  }
}

TlsContext::TlsContext(Side side, const Credentials& credentials)
    : side_(side), context_(SSL_CTX_new(TLS_method())) {
  const int oldest = side == Side::kWebServer ? TLS1_2_VERSION : TLS1_3_VERSION;
  // A system may put P-384 first, which costs each end of each connection over a millisecond.
  check(context_ != nullptr && SSL_CTX_set_min_proto_version(context_.get(), oldest) == 1 &&
            SSL_CTX_set_cipher_list(context_.get(), "ECDHE+AESGCM") == 1 &&
            SSL_CTX_set_ciphersuites(context_.get(), "TLS_AES_128_GCM_SHA256") == 1 &&
            SSL_CTX_set1_groups_list(context_.get(), "X25519:P-256:P-384") == 1,
        "set up TLS");
  SSL_CTX_set_mode(context_.get(), SSL_MODE_RELEASE_BUFFERS);
  if (side == Side::kClient) {
    trust_cluster(context_.get(), credentials);
    ticket_ = std::make_shared<Ticket>();
  } else {
    present_certificate(context_.get(), credentials);
  }
  if (side == Side::kServer) give_tickets(context_.get(), credentials);
}

std::unique_ptr<TlsSession> TlsContext::open(
    std::shared_ptr<const RevokedCertificates> revoked) const {
  openssl::Owned<SSL> session(SSL_new(context_.get()));
  check(session != nullptr, "start TLS");
  (side_ == Side::kClient ? SSL_set_connect_state : SSL_set_accept_state)(session.get());
  return std::make_unique<TlsSession>(std::move(session), std::move(revoked), ticket_);
}

}  // namespace tickrec::os
