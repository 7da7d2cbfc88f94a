#pragma once

#include "cold/bucket.hpp"
#include "os/host.hpp"

namespace tickrec::cold {

// Files in a bucket that are encrypted under a person's secret, for notes that must outlast every
// recorder (docs/formats/backup.md). Threads may share it. Each call throws what the bucket throws.
class SealedFiles {
 public:
  enum class IfNone : uint8_t { kFail, kBegin };

  // Throws kInvalid if the bucket has none and is to get none, and kDenied for another secret.
  static os::Task<SealedFiles> open(os::Host& host, Bucket& bucket, std::string secret,
                                    IfNone if_none);

  static os::Task<std::vector<std::string>> list(Bucket& bucket);
  static os::Task<> remove(Bucket& bucket, const std::string& name);
  os::Task<> put(os::Host& host, Bucket& bucket, const std::string& name, BytesView content) const;
  // Nothing if it is missing. Throws kDamaged.
  os::Task<std::optional<Bytes>> get(Bucket& bucket, std::string name) const;

 private:
  explicit SealedFiles(Bytes key) : key_(std::move(key)) {}
  Bytes seal(os::Random& random, std::string_view name, BytesView content) const;
  std::optional<Bytes> unseal(std::string_view name, BytesView sealed) const;

  Bytes key_;
};

}  // namespace tickrec::cold
