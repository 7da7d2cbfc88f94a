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

// Only for S3, which asks for it. Nothing here trusts it.
inline Bytes md5(BytesView content) {
  constexpr size_t kBytes = 16;
  Bytes digest(kBytes, '\0');
  os::openssl::check(EVP_Q_digest(nullptr, "MD5", "-fips", content.data(), content.size(),
                                  reinterpret_cast<unsigned char*>(digest.data()), nullptr) == 1,
                     "compute an MD5");
  return digest;
}

}  // namespace tickrec::cold
