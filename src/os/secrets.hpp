#pragma once

#include <optional>
#include <string>

#include "base/bytes.hpp"

// Cryptography with a shared key, and the text in which other people's protocols carry it.
namespace tickrec::os {

Bytes hmac_sha256(BytesView key, BytesView message);

// With padding.
std::string to_base64(BytesView bytes);

}  // namespace tickrec::os
