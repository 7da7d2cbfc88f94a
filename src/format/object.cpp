#include "format/object.hpp"

// The EVP interface spends milliseconds loading providers in every new process, and a re-run is
// one.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

#include <array>

namespace tickrec::format {

ObjectId object_id(BytesView content) {
  SHA256_CTX state;
  std::array<char, SHA256_DIGEST_LENGTH> digest;
  SHA256_Init(&state);
  SHA256_Update(&state, content.data(), content.size());
  SHA256_Final(reinterpret_cast<unsigned char*>(digest.data()), &state);
  return ObjectId({digest.data(), digest.size()});
}

}  // namespace tickrec::format
