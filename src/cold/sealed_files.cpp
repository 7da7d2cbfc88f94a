#include "cold/sealed_files.hpp"

#include "cold/cipher.hpp"
#include "cold/digests.hpp"

namespace tickrec::cold {
namespace {

constexpr const char* kLabel = "tickrec-backup-2";
constexpr const char* kFolder = "files";
constexpr size_t kSaltBytes = 16;
constexpr size_t kNamesAtOnce = 1000;

// Slow on purpose: a tenth of a second, and 32 MB.
Bytes key_from(std::string_view secret, BytesView salt) {
  constexpr uint64_t kCost = 1 << 15;
  constexpr uint64_t kBlockSize = 8;
  Bytes key(ObjectId::kSize, '\0');
  os::openssl::check(EVP_PBE_scrypt(secret.data(), secret.size(), unsigned_data(salt), salt.size(),
                                    kCost, kBlockSize, 1, 64 * limits::kMiB,
                                    reinterpret_cast<unsigned char*>(key.data()), key.size()) == 1,
                     "make a key of the secret");
  return key;
}

std::string path_of(const std::string& name) { return fmt::format("{}/{}", kFolder, name); }

}  // namespace

os::Task<SealedFiles> SealedFiles::open(os::Host& host, Bucket& bucket, std::string secret,
                                        IfNone if_none) {
  std::optional<Bytes> label = co_await bucket.get(kLabel);
  if (!label) {
    const std::vector<std::string> files = co_await bucket.list(kFolder, "", 1);
    if (!files.empty())
      fail(Cause::kDamaged, "it has lost its file {}, without which nothing opens", kLabel);
    if (if_none == IfNone::kFail)
      fail(Cause::kInvalid, "it has no backup; `tickrec backup` makes one");
    Bytes salt = host.random.bytes(kSaltBytes);
    salt += SealedFiles(key_from(secret, salt)).seal(host.random, kLabel, "");
    co_await bucket.put(kLabel, std::move(salt), Bucket::IfThere::kLeave);
    label = co_await bucket.get(kLabel);
  }
  if (!label || label->size() < kSaltBytes) fail(Cause::kDamaged, "its file {} is damaged", kLabel);
  SealedFiles files(key_from(secret, label->substr(0, kSaltBytes)));
  if (!files.unseal(kLabel, label->substr(kSaltBytes)))
    fail(Cause::kDenied, "its backup was made with another secret");
  co_return files;
}

// Each write has a key of its own.
Bytes SealedFiles::seal(os::Random& random, std::string_view name, BytesView content) const {
  const Bytes salt = random.bytes(kSaltBytes);
  return encrypt(hmac_sha256(key_, salt + Bytes(name)), salt + Bytes(content), kSaltBytes);
}

std::optional<Bytes> SealedFiles::unseal(std::string_view name, BytesView sealed) const {
  if (sealed.size() < kSaltBytes) return std::nullopt;
  return decrypt(hmac_sha256(key_, Bytes(sealed.substr(0, kSaltBytes)) + Bytes(name)),
                 sealed.substr(kSaltBytes));
}

os::Task<std::vector<std::string>> SealedFiles::list(Bucket& bucket) {
  std::vector<std::string> names;
  for (std::string after;; after = names.back()) {
    const std::vector<std::string> more = co_await bucket.list(kFolder, after, kNamesAtOnce);
    names.insert(names.end(), more.begin(), more.end());
    if (more.size() < kNamesAtOnce) co_return names;
  }
}

os::Task<> SealedFiles::remove(Bucket& bucket, const std::string& name) {
  return bucket.remove(path_of(name));
}

os::Task<> SealedFiles::put(os::Host& host, Bucket& bucket, const std::string& name,
                            BytesView content) const {
  Bytes sealed = seal(host.random, name, content);
  if (sealed.size() > Bucket::kMostFileBytes)
    fail(Cause::kUnavailable, "its file {} would be over {} bytes", name, Bucket::kMostFileBytes);
  return bucket.put(path_of(name), std::move(sealed), Bucket::IfThere::kReplace);
}

os::Task<std::optional<Bytes>> SealedFiles::get(Bucket& bucket, std::string name) const {
  const std::optional<Bytes> sealed = co_await bucket.get(path_of(name));
  if (!sealed) co_return std::nullopt;
  std::optional<Bytes> content = unseal(name, *sealed);
  if (!content) fail(Cause::kDamaged, "the backup's file {} is damaged", name);
  co_return content;
}

}  // namespace tickrec::cold
