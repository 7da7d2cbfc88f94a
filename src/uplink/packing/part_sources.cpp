#include "uplink/packing/part_sources.hpp"

#include "base/limits.hpp"
#include "base/log.hpp"
#include "format/build.hpp"
#include "format/stored_readings.hpp"

namespace tickrec::uplink {
namespace {

// Each may cost a try at a part, so a set-up that walks a tree gets only its first folders tried.
constexpr size_t kMostFolders = 32;

Bytes required(const PartSources::Objects& objects, const ObjectId& id) {
  std::optional<Bytes> content = objects.read(id);
  if (!content) fail(Cause::kNotFound, "object {} is not on this machine", id);
  return std::move(*content);
}

}  // namespace

PartSources::PartSources(os::Disk& disk, const format::SessionInfo& session, const os::Path& game,
                         const Objects& objects)
    : disk_(disk) {
  try {
    find_in_build(BuildId(session.build()), game, objects);
    find_in_set_up(session.set_up_readings(), objects);
  } catch (const Error& error) {
    log::warning("some parts' files are not known", "why", error.what());
  }
}

void PartSources::find_in_build(const BuildId& build, const os::Path& game,
                                const Objects& objects) {
  uint64_t offset = 0;
  for (const format::BuildPart& part : format::parse_build(build, required(objects, build)).parts) {
    extents_[part.object] = {{game.native(), offset, part.bytes}};
    offset += part.bytes;
  }
}

void PartSources::find_in_set_up(BytesView stored_readings, const Objects& objects) {
  Bytes content;
  const auto content_of = [&](const ObjectId& id) -> BytesView {
    return content = required(objects, id);
  };
  const auto raw_bytes_of = [&](const ObjectId& id) {
    const std::optional<uint64_t> known = objects.raw_bytes(id);
    return known ? *known : format::decompress(content_of(id), limits::kObjectBytes).size();
  };
  Bytes others;
  for (const Reading& reading : unpack_readings(stored_readings)) {
    if (reading.kind == ReadingKind::kContents) {
      extents_.merge(format::extents_of_contents(reading, content_of, raw_bytes_of));
    } else {
      append_reading(others, reading);
    }
    if (reading.kind == ReadingKind::kStartFolder) folders_ = {reading.answer};
  }
  others = format::load_readings(others, content_of);
  os::Path current = folders_.front();
  for (const Reading& reading : unpack_readings(others)) {
    if (reading.kind != ReadingKind::kChangeFolder || reading.error != 0) continue;
    current = (current / reading.path / "").lexically_normal();
    if (folders_.size() < kMostFolders && std::ranges::count(folders_, current) == 0)
      folders_.push_back(current);
  }
}

// Runs are stored apart from the changes of folder, so which one a path is in has to be tried.
std::optional<Bytes> PartSources::pack_again(const ObjectId& part) const {
  const auto found = extents_.find(part);
  if (found == extents_.end()) return std::nullopt;
  Bytes tried;
  for (size_t first_folder = 0; first_folder < folders_.size(); ++first_folder) {
    Bytes raw;
    for (const format::Extent& extent : found->second) raw += read(extent, first_folder);
    if (raw == tried) continue;
    if (Bytes content = format::compress(raw); format::object_id(content) == part) return content;
    tried = std::move(raw);
  }
  return std::nullopt;
}

Bytes PartSources::read(const format::Extent& extent, size_t first_folder) const {
  for (size_t turn = 0; turn < folders_.size(); ++turn) {
    const os::Path& folder = folders_[(first_folder + turn) % folders_.size()];
    try {
      return disk_.open_to_read(folder / extent.path)->read(extent.offset, extent.bytes);
    } catch (const Error& error) {
      log::debug("a part's file was not read", "error", error.what());
    }
  }
  return "";
}

}  // namespace tickrec::uplink
