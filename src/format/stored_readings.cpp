#include "format/stored_readings.hpp"

#include "base/limits.hpp"
#include "base/readings.hpp"
#include "format/compression.hpp"

namespace tickrec::format {
namespace {

// Well within an object's limit, and large enough that a gigabyte is a short list.
constexpr size_t kStoredBytes = 4 * limits::kMiB;

// They are cut anywhere, since they are joined again before they are read.
void keep_or_store(BytesView readings, size_t kept_bytes, Bytes& out,
                   std::vector<Object>& objects) {
  if (readings.size() <= kept_bytes) {
    out.append(readings);
    return;
  }
  for (size_t at = 0; at < readings.size(); at += kStoredBytes) {
    const Object& object = objects.emplace_back(compress(readings.substr(at, kStoredBytes)));
    append_reading(out, {.kind = ReadingKind::kStored, .answer = object.id().view()});
  }
}

}  // namespace

// Contents go apart from the rest, whose times differ between machines.
Bytes store_readings(BytesView readings, size_t kept_bytes, std::vector<Object>& objects) {
  if (readings.size() <= kept_bytes) return Bytes(readings);
  Bytes kept, contents, others;
  for (const Reading& reading : unpack_readings(readings)) {
    const bool stays =
        reading.kind == ReadingKind::kClock || reading.kind == ReadingKind::kObstacle ||
        reading.kind == ReadingKind::kAllowedImports || reading.kind == ReadingKind::kStartFolder ||
        reading.kind == ReadingKind::kNewFeature;
    append_reading(stays ? kept : reading.kind == ReadingKind::kBytes ? contents : others, reading);
  }
  keep_or_store(contents, kept_bytes, kept, objects);
  keep_or_store(others, kept_bytes, kept, objects);
  return kept;
}

std::vector<ObjectId> objects_of_readings(BytesView stored) {
  std::vector<ObjectId> ids;
  for (const Reading& reading : unpack_readings(stored)) {
    if (reading.kind != ReadingKind::kStored) continue;
    if (reading.answer.size() != ObjectId::kSize) fail(Cause::kDamaged, "a reading is damaged");
    ids.emplace_back(reading.answer);
  }
  return ids;
}

Bytes load_readings(BytesView stored, const std::function<BytesView(const ObjectId&)>& content_of) {
  Bytes readings;
  for (const Reading& reading : unpack_readings(stored)) {
    if (reading.kind == ReadingKind::kStored) {
      readings.append(decompress(content_of(ObjectId(reading.answer)), kStoredBytes));
    } else {
      append_reading(readings, reading);
    }
    if (readings.size() > limits::kSetUpReadingBytes)
      fail(Cause::kDamaged, "a step claims to have read more than any can");
  }
  return readings;
}

void add_objects(Packed& packed, std::vector<Object> objects) {
  for (Object& object : objects) {
    if (std::ranges::count(packed.piece.objects(), object.id().view()) > 0) continue;
    packed.piece.add_objects(object.id().bytes());
    packed.piece.set_bytes(packed.piece.bytes() + object.size());
    packed.objects.push_back(std::move(object));
  }
}

}  // namespace tickrec::format
