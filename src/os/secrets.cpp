#include "os/secrets.hpp"

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "os/openssl.hpp"

namespace tickrec::os {
namespace {

const unsigned char* in(BytesView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}
unsigned char* out(Bytes& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

}  // namespace

Bytes hmac_sha256(BytesView key, BytesView message) {
  Bytes digest(SHA256_DIGEST_LENGTH, '\0');
  openssl::check(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), in(message),
                      message.size(), out(digest), nullptr) != nullptr,
                 "compute a signature");
  return digest;
}

std::string to_base64(BytesView bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(out(text), in(bytes), static_cast<int>(bytes.size())));
  return text;
}

}  // namespace tickrec::os
