#pragma once

#include <string>
#include <vector>

#include "format/build.hpp"
#include "os/disk.hpp"

// A large build, and the files of a large set-up, are kept as *parts* on the disk and not in the
// spool. See docs/internals/packing.md, and docs/formats/parts.md.
namespace tickrec::uplink {

struct Part {
  // Its file has a checksum, its id, and then the object.
  static constexpr size_t kChecksumBytes = 32;
  static constexpr size_t kHeadBytes = kChecksumBytes + ObjectId::kSize;

  ObjectId id;
  uint64_t bytes = 0;      // Of the object.
  std::string name;        // Of its file.
  uint64_t raw_bytes = 0;  // Before compression.
};

struct PartList {
  os::Path own_folder;      // The session's.
  os::Path machine_folder;  // Anybody may empty it. There may be none.
  std::vector<Part> parts;

  Bytes encode() const;
  static PartList decode(BytesView encoded);  // Throws kDamaged.
};

// What a packer has made: objects on the disk, and any that the disk did not take.
struct PackedParts {
  PartList on_disk;
  std::vector<Bytes> in_memory;
};

// What a room brings from its set-up's packer to its uplink.
struct PackedSetUp {
  Bytes readings;  // As format::ReadingsWriter leaves them.
  PackedParts parts;

  Bytes encode() const;
  static PackedSetUp decode(BytesView encoded);  // Throws kDamaged.
};

// What goes into a session's BUILD piece.
struct PackedStart {
  PackedStart(format::PackedBuild packed)  // NOLINT(google-explicit-constructor)
      : build(std::move(packed)) {}

  format::PackedBuild build;  // With all the objects that are not on the disk.
  PartList on_disk;
  std::optional<Bytes> set_up_readings;  // If they have been packed.
};

}  // namespace tickrec::uplink
