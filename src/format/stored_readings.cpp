#include "format/stored_readings.hpp"

#include "base/cut_readings.hpp"
#include "base/limits.hpp"
#include "base/readings.hpp"
#include "format/compression.hpp"

namespace tickrec::format {
namespace {

// Well within an object's limit, and large enough that a gigabyte is a short list.
constexpr size_t kStoredBytes = 4 * limits::kMiB;

// Cuts readings into objects as they come, so that a level is never copied whole. They are cut
// anywhere, since they are joined again before they are read.
class Cutter {
 public:
  void add(const Reading& reading) {
    append_reading(rest_, reading);
    for (; rest_.size() >= kStoredBytes; rest_.erase(0, kStoredBytes))
      objects_.emplace_back(compress(BytesView(rest_).substr(0, kStoredBytes)));
  }

  // Appends them to `out` if there are at most `kept_bytes`, and otherwise their objects' names.
  void finish(size_t kept_bytes, Bytes& out, std::vector<Object>& objects) && {
    if (objects_.empty() && rest_.size() <= kept_bytes) {
      out.append(rest_);
      return;
    }
    if (!rest_.empty()) objects_.emplace_back(compress(rest_));
    for (Object& object : objects_) {
      append_reading(out, {.kind = ReadingKind::kStored, .answer = object.id().view()});
      objects.push_back(std::move(object));
    }
  }

 private:
  Bytes rest_;
  std::vector<Object> objects_;
};

}  // namespace

// Contents go apart from the rest, whose times differ between machines.
Bytes store_readings(BytesView readings, size_t kept_bytes, std::vector<Object>& objects) {
  if (readings.size() <= kept_bytes) return Bytes(readings);
  Bytes kept;
  Cutter contents, others;
  for (const Reading& reading : unpack_readings(readings)) {
    const bool stays =
        reading.kind == ReadingKind::kClock || reading.kind == ReadingKind::kObstacle ||
        reading.kind == ReadingKind::kAllowedImports || reading.kind == ReadingKind::kStartFolder ||
        reading.kind == ReadingKind::kNewFeature || says_cut_short(reading);
    if (stays) {
      append_reading(kept, reading);
    } else {
      (reading.kind == ReadingKind::kBytes ? contents : others).add(reading);
    }
  }
  std::move(contents).finish(kept_bytes, kept, objects);
  std::move(others).finish(kept_bytes, kept, objects);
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
