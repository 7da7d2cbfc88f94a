#include "format/build.hpp"

#include <algorithm>
#include <set>

#include "base/limits.hpp"
#include "format/compression.hpp"
#include "format/cutter.hpp"
#include "format/object.hpp"
#include "game/elf/file.hpp"
#include "game/runtime/layout.hpp"

namespace tickrec::format {
namespace {

constexpr BytesView kMagic = "tickrec build 1\n";
// Small enough for several holders to send one library at once.
constexpr uint64_t kPartBytes = 1 * limits::kMiB;
// A smaller asset is not worth an object of its own.
constexpr uint64_t kSharedAssetBytes = 16 * limits::kKiB;

struct Range {
  uint64_t begin = 0;
  uint64_t end = 0;
};

Range debug_info_of(const elf::File& file) {
  Range range;
  for (const elf::Section& section : file.sections()) {
    if (!section.name.starts_with(".debug_")) {
      if (range.end == 0) continue;
      break;
    }
    if (range.end == 0) range.begin = section.offset;
    range.end = section.offset + section.data.size();
  }
  return range;
}

std::set<uint64_t> part_boundaries(const elf::File& file, Range debug_info) {
  const uint64_t size = file.bytes().size();
  std::set<uint64_t> boundaries{std::min(debug_info.begin, size), std::min(debug_info.end, size),
                                size};
  for (const elf::Symbol& symbol : file.symbols()) {
    if (!symbol.name.starts_with(ingame::kAssetSymbolPrefix) || symbol.size < kSharedAssetBytes)
      continue;
    const BytesView asset = file.from(symbol.address).substr(0, symbol.size);
    if (asset.empty()) continue;
    const uint64_t offset = asset.data() - file.bytes().data();
    boundaries.insert({offset, offset + asset.size()});
  }
  return boundaries;
}

Bytes encode(const BuildManifest& manifest) {
  Bytes encoded(kMagic);
  ByteWriter out(encoded);
  out.sized(manifest.revision);
  for (const BuildPart& part : manifest.parts) {
    out.raw(part.object.view());
    out.varint(part.bytes);
    out.varint(part.is_debug_info ? 1 : 0);
  }
  return encoded;
}

bool is_wanted(const BuildPart& part, DebugInfo debug_info) {
  return !part.is_debug_info || debug_info == DebugInfo::kWith;
}

}  // namespace

PackedBuild pack_build(BytesView library) {
  limits::check_bytes("the game's library", library.size(), limits::kBuildBytes);
  std::vector<Object> parts;
  MemoryPacker packer(parts);
  const auto read = [&](uint64_t offset, size_t size) { return library.substr(offset, size); };
  PackedBuild build = pack_build(Bytes(library), read, packer);
  for (const Object& part : parts) build.objects.push_back(part.content());
  return build;
}

PackedBuild pack_build(const SharedBytes& library, const ReadBuild& read, Packer& packer) {
  limits::check_bytes("the game's library", library.size(), limits::kBuildBytes);
  const elf::File file(library);
  const Range debug_info = debug_info_of(file);

  BuildManifest manifest;
  if (const elf::Section* revision = file.section(".tickrec.revision")) {
    manifest.revision = revision->data.substr(0, limits::kNameBytes);
  }
  std::vector<size_t> numbers;
  bool is_debug_info = false;
  const auto add = [&](BytesView part) {
    numbers.push_back(packer.add(part));
    manifest.parts.push_back({.bytes = part.size(), .is_debug_info = is_debug_info});
  };
  Cutter cutter(kPartBytes, add);
  const bool cuts_by_content = library.size() >= SharedBytes::kLargeBytes;
  uint64_t offset = 0;
  for (const uint64_t boundary : part_boundaries(file, debug_info)) {
    is_debug_info = offset >= debug_info.begin && offset < debug_info.end;
    for (; offset < boundary; offset = std::min(offset + kPartBytes, boundary)) {
      const BytesView bytes = read(offset, std::min(kPartBytes, boundary - offset));
      cuts_by_content ? cutter.add(bytes) : add(bytes);
    }
    cutter.end();
  }
  for (size_t i = 0; i < numbers.size(); ++i) manifest.parts[i].object = packer.id_of(numbers[i]);
  Bytes encoded = encode(manifest);
  return {object_id(encoded), manifest.revision, {std::move(encoded)}};
}

Bytes without_debug_info(BytesView library) {
  const auto [begin, end] = debug_info_of(elf::File(Bytes(library)));
  return Bytes(library).replace(begin, end - begin, end - begin, '\0');
}

BuildManifest parse_build(const BuildId& expected, BytesView manifest_object) {
  if (const BuildId found = object_id(manifest_object); found != expected) {
    fail(Cause::kRefused, "this is build {}, but the session was recorded with build {}", found,
         expected);
  }
  if (!manifest_object.starts_with(kMagic)) {
    fail(Cause::kDamaged, "object {} is not a build of format 1; if it is newer, upgrade tickrec",
         expected);
  }
  ByteReader in(manifest_object.substr(kMagic.size()));
  BuildManifest manifest{.revision = std::string(in.sized())};
  uint64_t total_bytes = 0;
  while (!in.done()) {
    const BuildPart part{ObjectId(in.raw(ObjectId::kSize)), in.varint(), in.varint() != 0};
    limits::check_bytes("a part of the build", part.bytes, kPartBytes);
    limits::check_bytes("the build", total_bytes += part.bytes, limits::kBuildBytes);
    manifest.parts.push_back(part);
  }
  return manifest;
}

std::vector<ObjectId> build_objects(const BuildManifest& manifest, DebugInfo debug_info) {
  std::set<ObjectId> ids;
  for (const BuildPart& part : manifest.parts) {
    if (is_wanted(part, debug_info)) ids.insert(part.object);
  }
  return {ids.begin(), ids.end()};
}

SharedBytes unpack_build(const BuildManifest& manifest, DebugInfo debug_info,
                         const std::function<BytesView(const ObjectId&)>& object) {
  uint64_t total_bytes = 0;
  for (const BuildPart& part : manifest.parts) total_bytes += part.bytes;
  std::optional<SharedBytes::Writer> large;
  if (total_bytes >= SharedBytes::kLargeBytes) large.emplace(total_bytes);
  Bytes buffer(large ? kPartBytes : total_bytes, '\0');
  uint64_t offset = 0;
  for (const BuildPart& part : manifest.parts) {
    if (is_wanted(part, debug_info)) {
      const BytesView stored = object(part.object);
      if (const ObjectId found = object_id(stored); found != part.object) {
        fail(Cause::kDamaged, "the build is damaged: its part {} reads as {}", part.object, found);
      }
      decompress_into(stored, {buffer.data() + (large ? 0 : offset), part.bytes});
      if (large) large->write(offset, {buffer.data(), part.bytes});
    }
    offset += part.bytes;
  }
  return large ? std::move(*large).finish() : std::move(buffer);
}

}  // namespace tickrec::format
