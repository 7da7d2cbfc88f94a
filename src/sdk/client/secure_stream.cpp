#include "sdk/client/secure_stream.hpp"

#include <netdb.h>
#include <netinet/tcp.h>
#include <openssl/err.h>

#include <array>
#include <charconv>

#include "os/address.hpp"

namespace tickrec::client {
namespace {

constexpr size_t kReadBytes = 64 << 10;
// The kernel holds little that is unsent, so that a slow link backs up where it can be dropped.
constexpr int kKernelBacklogBytes = 32 << 10;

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

bool would_wait() { return errno == EAGAIN || errno == EINTR; }

unsigned copy_key(const std::optional<shared_memory::ClientKey>& key, unsigned char* out,
                  unsigned room) {
  if (!key || key->size() > room) return 0;
  std::memcpy(out, key->data(), key->size());
  return key->size();
}

}  // namespace

std::vector<SocketAddress> SocketAddress::resolve(std::string_view address) {
  const os::HostAndPort parts = os::split_address(address);
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error =
      ::getaddrinfo(parts.host.c_str(), std::to_string(parts.port).c_str(), &hints, &found);
  if (error != 0) fail(Cause::kUnavailable, "could not find {}: {}", address, gai_strerror(error));
  std::vector<SocketAddress> resolved;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    resolved.push_back({.size = each->ai_addrlen});
    std::memcpy(&resolved.back().storage, each->ai_addr, each->ai_addrlen);
  }
  ::freeaddrinfo(found);
  return resolved;
}

Fd SocketAddress::open_socket() const {
  return {::socket(storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
          "open a socket"};
}

SecureStream::SecureStream(SocketAddress upload_receiver, const shared_memory::Ticket& ticket)
    : socket_(upload_receiver.open_socket()),
      find_key_([key = ticket.key](uint32_t) { return key; }),
      client_(ticket.client) {
  if (::connect(fd(), upload_receiver.get(), upload_receiver.size) != 0 && errno != EINPROGRESS)
    fail(Cause::kUnavailable, "could not connect to {}", ticket.address);
  start_tls();
  SSL_set_psk_client_callback(tls_.get(), offer_key);
  // No authority is trusted, so an impostor cannot answer with a certificate instead of the key.
  SSL_set_verify(tls_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_connect(tls_.get());
}

SecureStream::SecureStream(Fd socket, FindKey find_key)
    : socket_(std::move(socket)), find_key_(std::move(find_key)) {
  start_tls();
  SSL_set_psk_server_callback(tls_.get(), look_up_key);
  SSL_set_accept_state(tls_.get());
}

// OpenSSL works on memory, since its own socket writes would raise SIGPIPE in the game.
void SecureStream::start_tls() {
  const int on = 1;
  ::setsockopt(fd(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  ::setsockopt(fd(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kKernelBacklogBytes, sizeof(int));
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
  if (std::from_chars(digits.begin(), digits.end(), self.client_).ec != std::errc()) return 0;
  return copy_key(self.find_key_(self.client_), key, key_room);
}

size_t SecureStream::receive(Bytes& stream) {
  std::array<char, kReadBytes> buffer;
  const ssize_t size = ::recv(fd(), buffer.data(), buffer.size(), 0);
  if (size < 0 && would_wait()) return 0;
  if (size <= 0) fail(Cause::kUnavailable, "the connection has ended");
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
    const ssize_t size =
        ::send(fd(), &unsent_[sent_bytes_], unsent_.size() - sent_bytes_, MSG_NOSIGNAL);
    if (size < 0 && would_wait()) return unsent_.size() - sent_bytes_;
    if (size < 0) fail(Cause::kUnavailable, "the connection has ended");
    sent_bytes_ += size;
  }
  unsent_.clear();
  sent_bytes_ = 0;
  return 0;
}

}  // namespace tickrec::client
