#include "cold/pack.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "cold/cipher.hpp"
#include "cold/digests.hpp"

namespace tickrec::cold {
namespace {

constexpr BytesView kMagic = "TRP1";
// A pack is always read whole. Smaller ones cost more requests, and larger ones share less.
constexpr uint64_t kUsualPackBytes = 2 * limits::kMiB;
constexpr uint64_t kFullPackBytes = 6 * limits::kMiB;

Bytes secret_of(std::span<const ObjectId> ids) {
  Bytes all;
  for (const ObjectId& id : ids) all += id.view();
  return format::object_id(all).bytes();
}

Bytes key_of(std::string_view name, std::span<const ObjectId> ids) {
  return hmac_sha256(secret_of(ids), fmt::format("key {}", name));
}

}  // namespace

std::optional<std::vector<format::Object>> PackCutter::add(format::Object object) {
  const auto lot = ByteReader(object.id().view()).fixed<uint64_t>();
  bytes_ += object.size();
  const bool ends =
      --left_ == 0 || lot % kUsualPackBytes < object.size() || bytes_ >= kFullPackBytes;
  objects_.push_back(std::move(object));
  if (!ends) return std::nullopt;
  bytes_ = 0;
  return std::exchange(objects_, {});
}

std::string group_of(std::span<const ObjectId> ids) {
  return to_hex(hmac_sha256(secret_of(ids), "name").substr(0, 16));
}

std::string group_of(std::span<const format::Object> objects) {
  std::vector<ObjectId> ids(objects.size());
  std::ranges::transform(objects, ids.begin(), &format::Object::id);
  return group_of(ids);
}

Bytes seal(std::string_view name, std::span<const format::Object> objects) {
  Bytes sealed(kMagic);
  std::vector<ObjectId> ids;
  for (const format::Object& object : objects) {
    ByteWriter(sealed).sized(object.content());
    ids.push_back(object.id());
  }
  return encrypt(key_of(name, ids), std::move(sealed), kMagic.size());
}

std::vector<format::Object> unseal(std::string_view name, std::span<const ObjectId> ids,
                                   BytesView sealed) {
  const auto require = [&](bool is_sound) {
    if (!is_sound) fail(Cause::kDamaged, "pack {} is damaged", name);
  };
  require(sealed.starts_with(kMagic));
  const std::optional<Bytes> text = decrypt(key_of(name, ids), sealed.substr(kMagic.size()));
  require(text.has_value());
  std::vector<format::Object> objects;
  ByteReader in(text.value());
  for (const ObjectId& id : ids) require(objects.emplace_back(Bytes(in.sized())).id() == id);
  return objects;
}

}  // namespace tickrec::cold
