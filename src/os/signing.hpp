#pragma once

#include <set>
#include <string>

#include "base/bytes.hpp"

// Ed25519 keys, certificates and signatures, as PEM text. Malformed PEM throws kInvalid.
namespace tickrec::os {

struct Identity {
  std::string certificate;
  std::string private_key;
};

// A new cluster's root of trust.
Identity make_authority();
// A TLS server's identity, vouched for by `authority`.
Identity make_server_identity(const Identity& authority);
// A self-signed P-256 certificate for hosts' names or IP addresses, since browsers refuse Ed25519.
Identity make_web_identity(const std::set<std::string>& hosts);

// What a revocation names: the SHA-256 of its public key.
Bytes certificate_digest(const std::string& certificate);

Bytes sign(BytesView message, const std::string& private_key);
bool verify(BytesView message, BytesView signature, const std::string& certificate);
// A public key is 32 bytes.
Bytes public_key_of(const std::string& private_key);
bool verify_with_key(BytesView message, BytesView signature, BytesView public_key);
// For one purpose, and unrelated to those for any other.
Bytes derive_key(const std::string& private_key, BytesView purpose);

}  // namespace tickrec::os
