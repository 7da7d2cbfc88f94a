#include "os/signing.hpp"

#include <arpa/inet.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>
#include <random>

#include "base/error.hpp"
#include "os/openssl.hpp"
#include "os/secrets.hpp"

namespace tickrec::os {
namespace {

using openssl::check;
using openssl::Owned;

constexpr size_t kSignatureBytes = 64;
constexpr size_t kKeyBytes = 32;

const unsigned char* unsigned_data(BytesView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

template <typename Write>
std::string to_pem(Write write) {
  const Owned<BIO> out(BIO_new(BIO_s_mem()));
  check(write(out.get()) == 1, "write a credential");
  char* text = nullptr;
  const long size = BIO_get_mem_data(out.get(), &text);
  return {text, static_cast<size_t>(size)};
}

void add_extension(X509* certificate, int kind, const char* value) {
  const Owned<X509_EXTENSION> extension(X509V3_EXT_nconf_nid(nullptr, nullptr, kind, value));
  check(extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1,
        "make a certificate");
}

// With no issuer, it vouches for itself. With `web_names`, it is for browsers.
Identity make_identity(BytesView name, X509* issuer, EVP_PKEY* issuer_key,
                       const std::string& web_names = "") {
  const bool for_web = !web_names.empty();
  const Owned<EVP_PKEY> key(for_web ? EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")
                                    : EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
  const Owned<X509> owned(X509_new());
  X509* const certificate = owned.get();
  check(key != nullptr && certificate != nullptr, "make a key");
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(certificate), issuer != nullptr ? 2 : 1);
  ASN1_TIME_set(X509_getm_notBefore(certificate), 0);
  ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z");  // No expiry.
  X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_ASC,
                             unsigned_data(name), static_cast<int>(name.size()), -1, 0);
  X509_set_issuer_name(certificate,
                       X509_get_subject_name(issuer != nullptr ? issuer : certificate));
  X509_set_pubkey(certificate, key.get());
  add_extension(certificate, NID_basic_constraints,
                issuer != nullptr || for_web ? "critical,CA:FALSE" : "critical,CA:TRUE");
  if (for_web) add_extension(certificate, NID_subject_alt_name, web_names.c_str());
  check(X509_sign(certificate, issuer != nullptr ? issuer_key : key.get(),
                  for_web ? EVP_sha256() : nullptr) > 0,
        "sign a certificate");
  return {to_pem([&](BIO* out) { return PEM_write_bio_X509(out, certificate); }),
          to_pem([&](BIO* out) {
            return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

bool is_signed_by(EVP_PKEY* key, BytesView message, BytesView signature) {
  const Owned<EVP_MD_CTX> context(EVP_MD_CTX_new());
  check(EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key) == 1,
        "check a signature");
  return EVP_DigestVerify(context.get(), unsigned_data(signature), signature.size(),
                          unsigned_data(message), message.size()) == 1;
}

Bytes raw_key(const std::string& private_key, decltype(&EVP_PKEY_get_raw_public_key) get) {
  Bytes raw(kKeyBytes, '\0');
  size_t size = raw.size();
  check(get(openssl::read_private_key(private_key).get(),
            reinterpret_cast<unsigned char*>(raw.data()), &size) == 1,
        "read a key");
  return raw;
}

}  // namespace

Identity make_authority() { return make_identity("tickrec cluster", nullptr, nullptr); }

Identity make_server_identity(const Identity& authority) {
  return make_identity("tickrec server", openssl::read_certificate(authority.certificate).get(),
                       openssl::read_private_key(authority.private_key).get());
}

Identity make_web_identity(const std::set<std::string>& hosts) {
  std::string names;
  for (const std::string& host : hosts) {
    std::array<unsigned char, sizeof(in6_addr)> address{};
    const bool is_address = ::inet_pton(AF_INET, host.c_str(), address.data()) == 1 ||
                            ::inet_pton(AF_INET6, host.c_str(), address.data()) == 1;
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", is_address ? "IP" : "DNS", host);
  }
  // Browsers refuse two certificates that have the same issuer and serial number.
  const std::string name = fmt::format("tickrec gateway {:08x}", std::random_device()());
  return make_identity(name, nullptr, nullptr, names);
}

Bytes certificate_digest(const std::string& certificate) {
  return openssl::key_digest(*openssl::read_certificate(certificate));
}

Bytes sign(BytesView message, const std::string& private_key) {
  const auto key = openssl::read_private_key(private_key);
  const Owned<EVP_MD_CTX> context(EVP_MD_CTX_new());
  Bytes signature(kSignatureBytes, '\0');
  size_t size = signature.size();
  check(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
            EVP_DigestSign(context.get(), reinterpret_cast<unsigned char*>(signature.data()), &size,
                           unsigned_data(message), message.size()) == 1,
        "sign");
  return signature;
}

bool verify(BytesView message, BytesView signature, const std::string& certificate) {
  return is_signed_by(X509_get0_pubkey(openssl::read_certificate(certificate).get()), message,
                      signature);
}

Bytes public_key_of(const std::string& private_key) {
  return raw_key(private_key, EVP_PKEY_get_raw_public_key);
}

bool verify_with_key(BytesView message, BytesView signature, BytesView public_key) {
  const Owned<EVP_PKEY> key(EVP_PKEY_new_raw_public_key(
      EVP_PKEY_ED25519, nullptr, unsigned_data(public_key), public_key.size()));
  return key != nullptr && is_signed_by(key.get(), message, signature);
}

Bytes derive_key(const std::string& private_key, BytesView purpose) {
  return hmac_sha256(raw_key(private_key, EVP_PKEY_get_raw_private_key), purpose);
}

}  // namespace tickrec::os
