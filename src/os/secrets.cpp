#include "os/secrets.hpp"

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>

#include "base/error.hpp"
#include "os/openssl.hpp"

namespace tickrec::os {
namespace {

const unsigned char* in(BytesView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}
unsigned char* out(Bytes& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

constexpr size_t kKeyBytes = 32;
constexpr int kTagBytes = 16;

// It writes the tag when it encrypts, and otherwise checks it.
std::optional<Bytes> run_cipher(bool encrypts, BytesView key, BytesView nonce, BytesView input,
                                Bytes& tag) {
  TICKREC_ASSERT(key.size() == kKeyBytes && nonce.size() == kNonceBytes && tag.size() == kTagBytes);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owned(EVP_CIPHER_CTX_new(),
                                                                              &EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const cipher = owned.get();
  Bytes output(input.size(), '\0');
  int size = 0;
  const bool is_sound =
      EVP_CipherInit_ex(cipher, EVP_aes_256_gcm(), nullptr, in(key), in(nonce), encrypts) == 1 &&
      EVP_CipherUpdate(cipher, out(output), &size, in(input), static_cast<int>(input.size())) ==
          1 &&
      (encrypts || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_SET_TAG, kTagBytes, tag.data()) == 1) &&
      EVP_CipherFinal_ex(cipher, out(output) + size, &size) == 1 &&
      (!encrypts || EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_GET_TAG, kTagBytes, tag.data()) == 1);
  return is_sound ? std::optional(std::move(output)) : std::nullopt;
}

}  // namespace

Bytes seal(BytesView key, BytesView nonce, BytesView plain) {
  Bytes tag(kTagBytes, '\0');
  const std::optional<Bytes> encrypted = run_cipher(true, key, nonce, plain, tag);
  openssl::check(encrypted.has_value(), "encrypt");
  return Bytes(nonce) + tag + *encrypted;
}

std::optional<Bytes> unseal(BytesView key, BytesView sealed) {
  if (sealed.size() < kNonceBytes + kTagBytes) return std::nullopt;
  Bytes tag(sealed.substr(kNonceBytes, kTagBytes));
  return run_cipher(false, key, sealed.substr(0, kNonceBytes),
                    sealed.substr(kNonceBytes + kTagBytes), tag);
}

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

std::string to_base64url(BytesView bytes) {
  std::string text = to_base64(bytes);
  std::erase(text, '=');
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  return text;
}

}  // namespace tickrec::os
