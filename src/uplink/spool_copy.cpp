#include "uplink/spool_copy.hpp"

#include "uplink/unsent_file.hpp"

namespace tickrec::uplink {
namespace {

// With it, no entry means anything to the Spool that holds the copy.
constexpr std::string_view kEntryPrefix = "/";
constexpr std::string_view kDigestsKey = "digests";

// It is written ahead of each change, which a kill may then prevent.
struct Digests {
  uint64_t before;
  uint64_t after;
};

}  // namespace

SpoolCopy::SpoolCopy(std::shared_ptr<os::File> file, uint32_t slots)
    : spool_(std::move(file), slots + 1, Spool::FreeSpace::kKeep) {}

void SpoolCopy::change(BytesView key, std::optional<BytesView> value) {
  const uint64_t before = digest_;
  if (const auto old = hashes_.find(key); old != hashes_.end()) {
    digest_ -= old->second;
    hashes_.erase(old);
  }
  if (value) digest_ += hashes_[Bytes(key)] = checksum_of(key, *value);
  Bytes digests;
  ByteWriter(digests).fixed(Digests{before, digest_});
  spool_.put(kDigestsKey, digests);
  const Bytes own_key = Bytes(kEntryPrefix).append(key);
  value ? spool_.put(own_key, *value) : spool_.erase(own_key);
}

bool SpoolCopy::read(std::shared_ptr<os::File> file, uint32_t slots, const Take& take) try {
  const Spool spool(std::move(file), slots + 1, Spool::FreeSpace::kKeep);
  const auto for_each = [&](const Take& use) {
    for (const Bytes& key : spool.keys(kEntryPrefix))
      use(BytesView(key).substr(kEntryPrefix.size()), spool.get(key).value());
  };
  const Bytes stored = spool.get(kDigestsKey).value_or("");
  if (stored.size() != sizeof(Digests)) return false;
  const auto digests = ByteReader(stored).fixed<Digests>();
  uint64_t digest = 0;
  for_each([&](BytesView key, BytesView value) { digest += checksum_of(key, value); });
  if (digest == 0 || (digest != digests.before && digest != digests.after)) return false;
  for_each(take);
  return true;
} catch (const Error& error) {
  if (error.cause() != Cause::kDamaged) throw;
  return false;
}

}  // namespace tickrec::uplink
