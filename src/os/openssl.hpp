#pragma once

#include <openssl/bio.h>
#include <openssl/evp.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <memory>
#include <string>
#include <string_view>

// Ownership and errors for OpenSSL's C interface.
namespace tickrec::os::openssl {

struct Free {
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(EVP_MD_CTX* context) const { EVP_MD_CTX_free(context); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(SSL* session) const { SSL_free(session); }
  void operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
};
template <typename T>
using Owned = std::unique_ptr<T, Free>;

// The reason for this thread's last failure.
std::string last_error();
// Throws kInvalid unless `succeeded`. `doing` completes "could not ...".
void check(bool succeeded, std::string_view doing);

Owned<X509> read_certificate(std::string_view pem);
Owned<EVP_PKEY> read_private_key(std::string_view pem);
// The SHA-256 of its public key.
std::string key_digest(const X509& certificate);

}  // namespace tickrec::os::openssl
