#include "recorder/disk/entry_reader.hpp"

#include <map>

#include "os/offload.hpp"

namespace tickrec::recorder {
namespace {

using Payloads = std::vector<std::optional<Bytes>>;

// All that another thread needs to read one entry.
struct Reading {
  std::shared_ptr<os::File> file;  // Null if it is gone or cannot be read.
  SegmentId segment;
  uint32_t offset;
  uint32_t bytes;

  std::optional<Bytes> payload() const {
    if (!file) return std::nullopt;
    std::optional<Bytes> entry = read_unless_damaged(*file, offset, bytes);
    // A file that was cut short has its table where an object was.
    const auto decoded = entry ? decode_entry(segment, offset, *entry) : std::nullopt;
    if (!decoded || decoded->bytes() != bytes || decoded->kind == EntryKind::kTable)
      return std::nullopt;
    entry->erase(0, kEntryHeaderBytes);
    return entry;
  }
};

std::shared_ptr<os::File> open_unless_lost(const Segment& segment) {
  try {
    return segment.file();
  } catch (const Error& error) {
    if (error.cause() != Cause::kNotFound && error.cause() != Cause::kDamaged) throw;
    return nullptr;
  }
}

os::Task<Payloads> read_once(os::Loop& loop, const std::vector<Place>& places, Source source) {
  std::map<SegmentId, std::shared_ptr<os::File>> files;
  std::vector<Reading> readings;
  for (const Place& place : places) {
    const auto [file, is_new] = files.try_emplace(place.segment->id());
    if (is_new) file->second = open_unless_lost(*place.segment);
    readings.push_back({file->second, file->first, place.offset, place.bytes});
  }
  return os::offload(loop, [readings = std::move(readings), source] {
    // All before any is read, since each takes its neighbours with it.
    for (const Reading& reading : readings) {
      if (reading.file && source == Source::kDevice)
        reading.file->forget_cached(reading.offset, reading.bytes);
    }
    Payloads payloads;
    for (const Reading& reading : readings) payloads.push_back(reading.payload());
    return payloads;
  });
}

}  // namespace

os::Task<Payloads> read_entries(Folder& folder, const std::vector<Place>& places, Source source) {
  const DiskHealth::Awaited awaited(folder.health);
  Payloads payloads = co_await read_once(folder.host.loop, places, source);
  std::vector<Place> failed;
  std::vector<size_t> positions;
  for (size_t i = 0; i < places.size(); ++i) {
    if (payloads[i] || (places[i].resident() == nullptr && places[i].slot != Place::kClaimed))
      continue;
    failed.push_back(places[i]);
    positions.push_back(i);
  }
  if (failed.empty()) co_return payloads;

  // An entry is lost only if it fails again, between two moments at which the disk works.
  co_await folder.health.probe();
  Payloads again = co_await read_once(folder.host.loop, failed, source);
  co_await folder.health.probe();
  for (size_t i = 0; i < failed.size(); ++i) payloads[positions[i]] = std::move(again[i]);
  co_return payloads;
}

os::Task<std::optional<uint32_t>> check_entries(Folder& folder, const Segment& segment,
                                                uint32_t offset) {
  constexpr uint64_t kBytesAtOnce = 1 << 20;
  const DiskHealth::Awaited awaited(folder.health);
  const std::shared_ptr<os::File> file = open_unless_lost(segment);
  const auto check = [file, id = segment.id(), offset, end = segment.size()] {
    uint64_t next = offset;
    for (uint64_t length = kBytesAtOnce; file && next == offset;) {
      length = std::min<uint64_t>(length, end - offset);
      file->forget_cached(offset, length);
      const Bytes bytes = read_unless_damaged(*file, offset, length).value_or("");
      while (const auto entry = decode_entry(id, next, BytesView(bytes).substr(next - offset)))
        next += entry->bytes();
      const uint64_t stated = stated_entry_bytes(id, offset, bytes).value_or(0);
      if (stated <= length || stated > end - offset) break;
      length = stated;
    }
    return static_cast<uint32_t>(next);
  };
  const uint32_t next = co_await os::offload(folder.host.loop, check);
  if (next > offset) co_return next;
  co_await folder.health.probe();
  co_return std::nullopt;
}

}  // namespace tickrec::recorder
