// A build is one file, the game's library, with its assets inside. It is stored as a manifest and
// compressed parts, cut so that builds share their assets. See docs/formats/build.md.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "base/shared_bytes.hpp"
#include "format/packer.hpp"

namespace tickrec::format {

struct BuildPart {
  ObjectId object;
  uint64_t bytes = 0;          // Before compression.
  bool is_debug_info = false;  // Only gdb and patched re-runs need it.
};

struct BuildManifest {
  std::string revision;  // Of the game's source, as `git describe` gave it. May be empty.
  std::vector<BuildPart> parts;
};

struct PackedBuild {
  BuildId id;  // Of the manifest.
  std::string revision;
  std::vector<Bytes> objects;  // The manifest, then the parts.
};

enum class DebugInfo : uint8_t { kWithout, kWith };

// Throws kInvalid if `library` is no shared library, or is too large.
PackedBuild pack_build(BytesView library);
// The same, but that its parts go to `packer`, and `objects` has only the manifest. `library` shows
// only where to cut. `read` gives each byte, once and in order, so that a file can be checked.
using ReadBuild = std::function<BytesView(uint64_t offset, size_t size)>;
PackedBuild pack_build(const SharedBytes& library, const ReadBuild& read, Packer& packer);

// With zeros in its place, as unpack_build() leaves them. Throws as pack_build() does.
Bytes without_debug_info(BytesView library);

// Throws kRefused, with both ids, unless `manifest_object` is that of `expected`.
BuildManifest parse_build(const BuildId& expected, BytesView manifest_object);

std::vector<ObjectId> build_objects(const BuildManifest& manifest, DebugInfo debug_info);

// The library's file. `object` returns each of build_objects(). Debug information that is left out
// reads as zeros, which in a large one take no memory. Throws kDamaged, with both ids, if an object
// is not the one named.
SharedBytes unpack_build(const BuildManifest& manifest, DebugInfo debug_info,
                         const std::function<BytesView(const ObjectId&)>& object);

}  // namespace tickrec::format
