#include "format/stored_readings.hpp"

#include <unordered_set>

#include "base/cut_readings.hpp"
#include "base/limits.hpp"
#include "format/create_time.hpp"

namespace tickrec::format {
namespace {

// Well within an object's limit.
constexpr size_t kStoredBytes = 4 * limits::kMiB;
// Less is stored with its paths. That takes one object and not three, and 0.3.0 can read it.
constexpr size_t kBytesWorthContents = 1 * limits::kMiB;

// These are looked at without fetching anything.
bool stays(const Reading& reading) {
  using enum ReadingKind;
  const ReadingKind kind = reading.kind;
  return kind == kClock || kind == kObstacle || kind == kAllowedImports || kind == kStartFolder ||
         kind == kNewFeature || says_cut_short(reading) || is_create_time(reading);
}

bool names_object(const Reading& reading) {
  if (reading.kind != ReadingKind::kStored && reading.kind != ReadingKind::kContents) return false;
  if (reading.answer.size() != ObjectId::kSize) fail(Cause::kDamaged, "a reading is damaged");
  return true;
}

}  // namespace

ReadingsWriter::ReadingsWriter(Packer& packer, size_t kept_bytes)
    : packer_(packer), kept_bytes_(kept_bytes) {}

// Runs go apart from the rest, whose times differ between machines.
void ReadingsWriter::add(const Reading& reading) {
  if (stays(reading)) return append_reading(kept_, reading);
  if (reading.kind == ReadingKind::kBytes) return add_run(reading);
  append_reading(others_.rest, reading);
  for (; others_.rest.size() >= kStoredBytes; others_.rest.erase(0, kStoredBytes))
    others_.parts.push_back(
        packer_.add_sourceless(BytesView(others_.rest).substr(0, kStoredBytes)));
}

void ReadingsWriter::add_run(const Reading& run) {
  if (contents_) return contents_->add(run);
  append_reading(runs_.rest, run);
  if (runs_.rest.size() < kBytesWorthContents) return;
  contents_.emplace(packer_);
  for (const Reading& earlier : unpack_readings(runs_.rest)) contents_->add(earlier);
  runs_ = {};
}

Bytes ReadingsWriter::finish() && {
  if (contents_) std::move(*contents_).finish(kept_);
  finish(runs_);
  finish(others_);
  return std::move(kept_);
}

void ReadingsWriter::finish(Stream& stream) {
  if (stream.parts.empty() && stream.rest.size() <= kept_bytes_)
    return void(kept_.append(stream.rest));
  if (!stream.rest.empty()) stream.parts.push_back(packer_.add_sourceless(stream.rest));
  for (const size_t part : stream.parts)
    append_reading(kept_, {.kind = ReadingKind::kStored, .answer = packer_.id_of(part).view()});
}

Bytes store_readings(BytesView readings, size_t kept_bytes, std::vector<Object>& objects) {
  if (readings.size() <= kept_bytes) return Bytes(readings);
  MemoryPacker packer(objects);
  ReadingsWriter writer(packer, kept_bytes);
  for (const Reading& reading : unpack_readings(readings)) writer.add(reading);
  return std::move(writer).finish();
}

std::vector<ObjectId> objects_of_readings(BytesView stored) {
  std::vector<ObjectId> ids;
  for (const Reading& reading : unpack_readings(stored)) {
    if (names_object(reading)) ids.emplace_back(reading.answer);
  }
  return ids;
}

std::vector<ObjectId> further_objects_of_readings(BytesView stored, const ContentOf& content_of) {
  std::vector<ObjectId> ids;
  for (const Reading& reading : unpack_readings(stored)) {
    if (reading.kind == ReadingKind::kContents)
      std::ranges::copy(parts_of_contents(reading, content_of), std::back_inserter(ids));
  }
  return ids;
}

Bytes load_readings(BytesView stored, const ContentOf& content_of) {
  const std::vector<Reading> all = unpack_readings(stored);
  Bytes readings;
  // Growing would take twice the memory. What is reserved and not written takes none.
  if (const auto contents = std::ranges::find(all, ReadingKind::kContents, &Reading::kind);
      contents != all.end()) {
    const uint64_t others = std::ranges::count(all, ReadingKind::kStored, &Reading::kind);
    readings.reserve(std::min(limits::kSetUpReadingBytes,
                              contents->number + stored.size() + others * kStoredBytes));
  }
  for (const Reading& reading : all) {
    if (!names_object(reading)) {
      append_reading(readings, reading);
    } else if (reading.kind == ReadingKind::kContents) {
      read_contents(reading, content_of, [&](BytesView bytes) { readings.append(bytes); });
    } else {
      readings.append(decompress(content_of(ObjectId(reading.answer)), kStoredBytes));
    }
    if (readings.size() > limits::kSetUpReadingBytes)
      fail(Cause::kDamaged, "a step claims to have read more than any can");
  }
  return readings;
}

void add_objects(Packed& packed, std::vector<Object> objects) {
  if (objects.empty()) return;
  std::unordered_set<ObjectId> named;
  for (const Bytes& id : packed.piece.objects()) named.emplace(id);
  for (Object& object : objects) {
    if (!named.insert(object.id()).second) continue;
    packed.piece.add_objects(object.id().bytes());
    packed.piece.set_bytes(packed.piece.bytes() + object.size());
    packed.objects.push_back(std::move(object));
  }
}

}  // namespace tickrec::format
