#include "cold/cipher.hpp"

#include <array>
#include <span>

#include "cold/digests.hpp"

namespace tickrec::cold {
namespace {

constexpr int kTagBytes = 16;

class Cipher {
 public:
  enum Way : uint8_t { kOpen = 0, kSeal = 1 };

  Cipher(BytesView key, Way way) {
    TICKREC_ASSERT(key.size() == ObjectId::kSize);
    const std::array<unsigned char, 12> nonce{};
    check(context_ && EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr,
                                        unsigned_data(key), nonce.data(), way) == 1);
  }
  void apply(std::span<char> text) {
    auto* const bytes = reinterpret_cast<unsigned char*>(text.data());
    int size = static_cast<int>(text.size());
    check(EVP_CipherUpdate(context_.get(), bytes, &size, bytes, size) == 1);
  }
  Bytes tag() {
    Bytes tag(kTagBytes, '\0');
    check(finish() &&
          EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes, tag.data()) == 1);
    return tag;
  }
  bool has_tag(Bytes tag) {
    check(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, kTagBytes, tag.data()) == 1);
    return finish();
  }

 private:
  static void check(bool succeeded) { os::openssl::check(succeeded, "use a cipher"); }
  bool finish() {
    unsigned char nothing = 0;
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), &nothing, &size) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

}  // namespace

Bytes encrypt(BytesView key, Bytes text, size_t clear_bytes) {
  Cipher cipher(key, Cipher::kSeal);
  cipher.apply(std::span(text).subspan(clear_bytes));
  text += cipher.tag();
  return text;
}

std::optional<Bytes> decrypt(BytesView key, BytesView sealed) {
  if (sealed.size() < kTagBytes) return std::nullopt;
  Bytes text(sealed.substr(0, sealed.size() - kTagBytes));
  Cipher cipher(key, Cipher::kOpen);
  cipher.apply(text);
  if (!cipher.has_tag(Bytes(sealed.substr(text.size())))) return std::nullopt;
  return text;
}

}  // namespace tickrec::cold
