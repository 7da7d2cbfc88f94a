#include "format/build.hpp"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "base/files.hpp"
#include "format/object.hpp"
#include "game/elf/file.hpp"

namespace tickrec::format {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct StoredBuild {
  explicit StoredBuild(const std::string& variant)
      : library(read_file(TICKREC_BUILD_DIR "/tests/games/zoo_" + variant + ".so")),
        packed(pack_build(library)),
        manifest(parse_build(packed.id, packed.objects.front())) {
    for (const Bytes& object : packed.objects) objects[object_id(object)] = object;
  }

  Bytes unpack(DebugInfo debug_info) const {
    const auto content_of = [this](const ObjectId& id) { return BytesView(objects.at(id)); };
    return Bytes(unpack_build(manifest, debug_info, content_of));
  }

  Bytes library;
  PackedBuild packed;
  BuildManifest manifest;
  std::map<ObjectId, Bytes> objects;
};

TEST(Build, ComesBackAsItWas) {
  const StoredBuild build("original");
  EXPECT_TRUE(build.unpack(DebugInfo::kWith) == build.library);
}

TEST(Build, RunsWithoutItsDebugInformation) {
  StoredBuild build("original");
  const size_t removed = std::erase_if(build.objects, [&](const auto& entry) {
    return std::ranges::count(build_objects(build.manifest, DebugInfo::kWithout), entry.first) == 0;
  });
  EXPECT_GT(removed, 1);
  const elf::File whole(build.library);
  const elf::File lean(build.unpack(DebugInfo::kWithout));
  for (const elf::Section& section : whole.sections()) {
    if (section.name.starts_with(".debug_")) continue;
    EXPECT_TRUE(lean.section(section.name)->data == section.data) << section.name;
  }
}

TEST(Build, SharesALargeAssetWithOtherBuilds) {
  const StoredBuild first("original");
  const StoredBuild second("unoptimised");
  EXPECT_TRUE(std::ranges::any_of(first.manifest.parts, [&](const BuildPart& part) {
    return part.bytes == 20'001 && second.objects.contains(part.object);
  }));
}

TEST(Build, ALargeOneSharesItsPartsWithOneInWhichTheyHaveMoved) {
  std::mt19937_64 random(SharedBytes::kLargeBytes);
  Bytes library = StoredBuild("original").library;
  const size_t end = library.size();
  while (library.size() < SharedBytes::kLargeBytes) ByteWriter(library).fixed(random());
  const PackedBuild first = pack_build(library), second = pack_build(library.insert(end, 100, 'x'));
  std::map<ObjectId, BytesView> objects;
  for (const Bytes& object : first.objects) objects[object_id(object)] = object;
  const size_t before = objects.size();
  for (const Bytes& object : second.objects) objects[object_id(object)] = object;
  EXPECT_LE(objects.size() - before, before / 10);
  EXPECT_TRUE(unpack_build(parse_build(second.id, second.objects.front()), DebugInfo::kWith,
                           [&](const ObjectId& id) { return objects.at(id); })
                  .view() == library);
}

TEST(Build, AWrongOrDamagedOneIsRefusedWithBothIds) {
  StoredBuild build("original");
  const StoredBuild other("blip");
  EXPECT_THAT([&] { parse_build(build.packed.id, other.packed.objects.front()); },
              ThrowsMessage<Error>(
                  AllOf(HasSubstr(build.packed.id.hex()), HasSubstr(other.packed.id.hex()))));

  const ObjectId first_part = build.manifest.parts.front().object;
  Bytes& damaged = build.objects[first_part];
  damaged[100] ^= 1;
  EXPECT_THAT([&] { build.unpack(DebugInfo::kWith); },
              ThrowsMessage<Error>(
                  AllOf(HasSubstr(first_part.hex()), HasSubstr(object_id(damaged).hex()))));
}

}  // namespace
}  // namespace tickrec::format
