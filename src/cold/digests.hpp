#pragma once

#include <openssl/hmac.h>

#include "format/object.hpp"
#include "os/openssl.hpp"

namespace tickrec::cold {

inline const unsigned char* unsigned_data(BytesView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

inline Bytes hmac_sha256(BytesView key, BytesView text) {
  Bytes digest(ObjectId::kSize, '\0');
  os::openssl::check(
      HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), unsigned_data(text), text.size(),
           reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr,
      "compute an HMAC");
  return digest;
}

}  // namespace tickrec::cold
