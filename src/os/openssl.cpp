#include "os/openssl.hpp"

#include <openssl/err.h>
#include <openssl/pem.h>

#include "base/error.hpp"

namespace tickrec::os::openssl {
namespace {

Owned<BIO> reader_of(std::string_view text) {
  return Owned<BIO>(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

}  // namespace

std::string last_error() {
  const char* const reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown error";
}

void check(bool succeeded, std::string_view doing) {
  if (!succeeded) fail(Cause::kInvalid, "could not {}: {}", doing, last_error());
}

Owned<X509> read_certificate(std::string_view pem) {
  Owned<X509> certificate(PEM_read_bio_X509(reader_of(pem).get(), nullptr, nullptr, nullptr));
  check(certificate != nullptr, "read a certificate from the settings");
  return certificate;
}

Owned<EVP_PKEY> read_private_key(std::string_view pem) {
  // Otherwise OpenSSL would wait at the terminal for an encrypted key's pass phrase.
  pem_password_cb* const no_phrase = [](char*, int, int, void*) { return -1; };
  Owned<EVP_PKEY> key(PEM_read_bio_PrivateKey(reader_of(pem).get(), nullptr, no_phrase, nullptr));
  check(key != nullptr, "read a private key from the settings");
  return key;
}

std::string key_digest(const X509& certificate) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  auto* const bytes = reinterpret_cast<unsigned char*>(digest.data());
  check(X509_pubkey_digest(&certificate, EVP_sha256(), bytes, nullptr) == 1,
        "read a certificate's key");
  return digest;
}

}  // namespace tickrec::os::openssl
