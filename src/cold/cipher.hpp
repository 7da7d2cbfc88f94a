#pragma once

#include <optional>

#include "base/bytes.hpp"

// AES-256-GCM. The nonce is zeros, so a key must only ever seal one content.
namespace tickrec::cold {

// Encrypts all but the first `clear_bytes` of `text`, and appends the tag.
Bytes encrypt(BytesView key, Bytes text, size_t clear_bytes);
// `sealed` is without those clear bytes. Nothing if it is damaged, or of another key.
std::optional<Bytes> decrypt(BytesView key, BytesView sealed);

}  // namespace tickrec::cold
