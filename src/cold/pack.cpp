#include "cold/pack.hpp"

#include <array>

#include "base/limits.hpp"
#include "cold/digests.hpp"

namespace tickrec::cold {
namespace {

constexpr BytesView kMagic = "TRP1";
constexpr int kTagBytes = 16;
// A pack is always read whole. Smaller ones cost more requests, and larger ones share less.
constexpr uint64_t kUsualPackBytes = 2 * limits::kMiB;
constexpr uint64_t kFullPackBytes = 6 * limits::kMiB;

Bytes secret_of(std::span<const ObjectId> ids) {
  Bytes all;
  for (const ObjectId& id : ids) all += id.view();
  return format::object_id(all).bytes();
}

// AES-256-GCM, in place. A key only ever seals one content, so the nonce is zeros.
class Cipher {
 public:
  enum Way : uint8_t { kOpen = 0, kSeal = 1 };

  Cipher(std::string_view name, std::span<const ObjectId> ids, Way way) {
    const Bytes key = hmac_sha256(secret_of(ids), fmt::format("key {}", name));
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
  static void check(bool succeeded) { os::openssl::check(succeeded, "use a pack's cipher"); }
  bool finish() {
    unsigned char nothing = 0;
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), &nothing, &size) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

}  // namespace

bool ends_pack(const format::Object& object, uint64_t pack_bytes) {
  const auto lot = ByteReader(object.id().view()).fixed<uint64_t>();
  return lot % kUsualPackBytes < object.size() || pack_bytes >= kFullPackBytes;
}

std::string group_of(std::span<const ObjectId> ids) {
  return to_hex(hmac_sha256(secret_of(ids), "name").substr(0, 16));
}

Bytes seal(std::string_view name, std::span<const format::Object> objects) {
  Bytes sealed(kMagic);
  std::vector<ObjectId> ids;
  for (const format::Object& object : objects) {
    ByteWriter(sealed).sized(object.content());
    ids.push_back(object.id());
  }
  Cipher cipher(name, ids, Cipher::kSeal);
  cipher.apply(std::span(sealed).subspan(kMagic.size()));
  sealed += cipher.tag();
  return sealed;
}

std::vector<format::Object> unseal(std::string_view name, std::span<const ObjectId> ids,
                                   BytesView sealed) {
  const auto require = [&](bool is_sound) {
    if (!is_sound) fail(Cause::kDamaged, "pack {} is damaged", name);
  };
  require(sealed.starts_with(kMagic) && sealed.size() >= kMagic.size() + kTagBytes);
  Bytes text(sealed.substr(kMagic.size(), sealed.size() - kMagic.size() - kTagBytes));
  Cipher cipher(name, ids, Cipher::kOpen);
  cipher.apply(text);
  require(cipher.has_tag(Bytes(sealed.substr(sealed.size() - kTagBytes))));
  std::vector<format::Object> objects;
  ByteReader in(text);
  for (const ObjectId& id : ids) require(objects.emplace_back(Bytes(in.sized())).id() == id);
  return objects;
}

}  // namespace tickrec::cold
