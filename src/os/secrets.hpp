#pragma once

#include <optional>
#include <string>

#include "base/bytes.hpp"

// Cryptography with a shared key, and the text in which other people's protocols carry it.
namespace tickrec::os {

Bytes hmac_sha256(BytesView key, BytesView message);

// AES-256-GCM. The nonce must be random, and is part of what is sealed.
constexpr size_t kNonceBytes = 12;
Bytes seal(BytesView key, BytesView nonce, BytesView plain);
// Nothing, unless it was sealed with this key and is unchanged.
std::optional<Bytes> unseal(BytesView key, BytesView sealed);

// With padding.
std::string to_base64(BytesView bytes);
// With none, and safe in a URL.
std::string to_base64url(BytesView bytes);

}  // namespace tickrec::os
