#include "uplink/fates.hpp"

namespace tickrec::uplink {
namespace {

constexpr std::string_view kPrefix = "fate/";

Bytes key_of(uint64_t place) { return fmt::format("{}{}", kPrefix, place); }

}  // namespace

Fates::Fates(Spool& spool) : spool_(spool) {
  for (const Bytes& key : spool_.keys(kPrefix)) {
    const Bytes saved = spool_.get(key).value();
    ByteReader in(saved);
    const UploadId upload{in.fixed<uint32_t>(), in.fixed<uint64_t>()};
    insert(std::stoull(key.substr(kPrefix.size())), upload, in.rest());
  }
}

std::optional<std::string> Fates::find(const UploadId& upload) const {
  const auto found = causes_.find(upload);
  return found == causes_.end() ? std::nullopt : std::optional(found->second);
}

void Fates::note(const UploadId& upload, std::string_view drop_cause) {
  const uint64_t place = by_place_.empty() ? 0 : by_place_.rbegin()->first + 1;
  Bytes saved;
  ByteWriter(saved).fixed(upload.client);
  ByteWriter(saved).fixed(upload.number);
  spool_.put(key_of(place), saved.append(drop_cause));
  insert(place, upload, drop_cause);
  if (by_place_.size() <= kRemembered) return;
  const auto oldest = by_place_.extract(by_place_.begin());
  spool_.erase(key_of(oldest.key()));
  causes_.erase(oldest.mapped());
}

void Fates::insert(uint64_t place, const UploadId& upload, std::string_view drop_cause) {
  by_place_[place] = upload;
  causes_[upload] = drop_cause;
}

}  // namespace tickrec::uplink
