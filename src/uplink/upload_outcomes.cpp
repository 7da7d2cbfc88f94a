#include "uplink/upload_outcomes.hpp"

namespace tickrec::uplink {
namespace {

constexpr std::string_view kPrefix = "fate/";
constexpr std::string_view kAnnouncedPrefix = "announced/";

Bytes key_of(uint64_t place) { return fmt::format("{}{}", kPrefix, place); }

Bytes encode(const UploadId& upload) {
  Bytes bytes;
  ByteWriter(bytes).fixed(upload.client);
  ByteWriter(bytes).fixed(upload.number);
  return bytes;
}

UploadId read_upload(ByteReader& in) { return {in.fixed<uint32_t>(), in.fixed<uint64_t>()}; }

Bytes announcement_key(const UploadId& upload) {
  return Bytes(kAnnouncedPrefix).append(encode(upload));
}

}  // namespace

UploadOutcomes::UploadOutcomes(Spool& spool) : spool_(spool) {
  for (const Bytes& key : spool_.keys(kPrefix)) {
    const Bytes saved = spool_.get(key).value();
    ByteReader in(saved);
    const UploadId upload = read_upload(in);
    insert(std::stoull(key.substr(kPrefix.size())), upload, in.rest());
  }
}

std::optional<std::string> UploadOutcomes::find(const UploadId& upload) const {
  const auto found = causes_.find(upload);
  return found == causes_.end() ? std::nullopt : std::optional(found->second);
}

void UploadOutcomes::note(const UploadId& upload, std::string_view drop_cause) {
  const uint64_t place = by_place_.empty() ? 0 : by_place_.rbegin()->first + 1;
  spool_.put(key_of(place), encode(upload).append(drop_cause));
  spool_.erase(announcement_key(upload));
  insert(place, upload, drop_cause);
  if (by_place_.size() <= kRemembered) return;
  const auto oldest = by_place_.extract(by_place_.begin());
  spool_.erase(key_of(oldest.key()));
  causes_.erase(oldest.mapped());
}

void UploadOutcomes::announce(const UploadId& upload, Step step) {
  spool_.put(announcement_key(upload), std::to_string(step.number()));
}

std::map<UploadId, Step> UploadOutcomes::undecided() const {
  std::map<UploadId, Step> steps;
  for (const Bytes& key : spool_.keys(kAnnouncedPrefix)) {
    ByteReader in(BytesView(key).substr(kAnnouncedPrefix.size()));
    steps.emplace(read_upload(in), std::stoull(spool_.get(key).value()));
  }
  return steps;
}

void UploadOutcomes::insert(uint64_t place, const UploadId& upload, std::string_view drop_cause) {
  by_place_[place] = upload;
  causes_[upload] = drop_cause;
}

}  // namespace tickrec::uplink
