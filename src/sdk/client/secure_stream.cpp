#include "sdk/client/secure_stream.hpp"

#include <openssl/err.h>

#include <array>
#include <charconv>

#include "base/error.hpp"

namespace tickrec::client {
namespace {

constexpr size_t kReadBytes = 64 << 10;

// One for the process, never freed, so that a client may outlive static destructors.
SSL_CTX* shared_context() {
  static SSL_CTX* const context = [] {
    SSL_CTX* made = SSL_CTX_new(TLS_method());
    os::openssl::check(made != nullptr, "set up TLS");
    SSL_CTX_set_min_proto_version(made, TLS1_3_VERSION);
    SSL_CTX_set_ciphersuites(made, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_num_tickets(made, 0);
    SSL_CTX_set_mode(made, SSL_MODE_RELEASE_BUFFERS);
    return made;
  }();
  return context;
}

unsigned copy_key(const std::optional<shared_memory::ClientKey>& key, unsigned char* out,
                  unsigned room) {
  if (!key || key->size() > room) return 0;
  std::memcpy(out, key->data(), key->size());
  return key->size();
}

}  // namespace

SecureStream::SecureStream(SocketAddress upload_receiver, const shared_memory::Ticket& ticket)
    : socket_(upload_receiver),
      find_key_([key = ticket.key](uint32_t) { return key; }),
      client_(ticket.client) {
  start_tls();
  SSL_set_psk_client_callback(tls_.get(), offer_key);
  // No authority is trusted, so an impostor cannot answer with a certificate instead of the key.
  SSL_set_verify(tls_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_connect(tls_.get());
}

#ifndef _WIN32
SecureStream::SecureStream(Fd socket, FindKey find_key)
    : socket_(std::move(socket)), find_key_(std::move(find_key)) {
  start_tls();
  SSL_set_psk_server_callback(tls_.get(), look_up_key);
  SSL_set_accept_state(tls_.get());
}
#endif

// OpenSSL works on memory, since its own socket writes would raise SIGPIPE in the game.
void SecureStream::start_tls() {
  tls_.reset(SSL_new(shared_context()));
  os::openssl::check(tls_ != nullptr, "start a TLS session");
  SSL_set_bio(tls_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_app_data(tls_.get(), this);
}

unsigned SecureStream::offer_key(SSL* tls, const char* /*hint*/, char* identity,
                                 unsigned identity_room, unsigned char* key, unsigned key_room) {
  auto& self = *static_cast<SecureStream*>(SSL_get_app_data(tls));
  *fmt::format_to_n(identity, identity_room - 1, "{}", self.client_).out = '\0';
  return copy_key(self.find_key_(self.client_), key, key_room);
}

unsigned SecureStream::look_up_key(SSL* tls, const char* identity, unsigned char* key,
                                   unsigned key_room) {
  auto& self = *static_cast<SecureStream*>(SSL_get_app_data(tls));
  const std::string_view digits = identity != nullptr ? identity : "";
  if (std::from_chars(digits.data(), digits.data() + digits.size(), self.client_).ec != std::errc())
    return 0;
  return copy_key(self.find_key_(self.client_), key, key_room);
}

size_t SecureStream::receive(Bytes& stream) {
  std::array<char, kReadBytes> buffer;
  const size_t size = socket_.receive(buffer);
  if (size == 0) return 0;
  BIO_write(SSL_get_rbio(tls_.get()), buffer.data(), static_cast<int>(size));
  ERR_clear_error();
  int plain = 0;
  while ((plain = SSL_read(tls_.get(), buffer.data(), buffer.size())) > 0)
    stream.append(buffer.data(), plain);
  if (SSL_get_error(tls_.get(), plain) != SSL_ERROR_WANT_READ)
    fail(Cause::kUnavailable, "TLS failed: {}", os::openssl::last_error());
  return size;
}

void SecureStream::send(BytesView bytes) {
  if (SSL_write(tls_.get(), bytes.data(), static_cast<int>(bytes.size())) <= 0)
    fail(Cause::kUnavailable, "TLS failed: {}", os::openssl::last_error());
}

size_t SecureStream::flush() {
  BIO* encrypted = SSL_get_wbio(tls_.get());
  char* fresh = nullptr;
  if (const auto fresh_bytes = BIO_get_mem_data(encrypted, &fresh); fresh_bytes > 0) {
    unsent_.append(fresh, fresh_bytes);
    (void)BIO_reset(encrypted);
  }
  while (sent_bytes_ < unsent_.size()) {
    const size_t size = socket_.send(BytesView(unsent_).substr(sent_bytes_));
    if (size == 0) return unsent_.size() - sent_bytes_;
    sent_bytes_ += size;
  }
  unsent_.clear();
  sent_bytes_ = 0;
  return 0;
}

}  // namespace tickrec::client
