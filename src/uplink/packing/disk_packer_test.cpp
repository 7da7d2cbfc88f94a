#include "uplink/packing/disk_packer.hpp"

#include <gmock/gmock.h>

#include <fstream>
#include <future>

#include "base/files.hpp"
#include "uplink/packing/part_folder.hpp"

namespace tickrec::uplink {
namespace {

namespace fs = std::filesystem;

constexpr size_t kParts = 20;

Bytes part_numbered(size_t number) { return Bytes(10'000 + number, 'x'); }

class Packing : public testing::Test {
 protected:
  Packing() { EXPECT_NE(mkdtemp(root_.data()), nullptr); }
  ~Packing() override { fs::remove_all(root_); }

  os::Path unsent() const { return root_ + "/unsent"; }
  os::Path machine() const { return root_ + "/cache/parts"; }
  PartFolder new_folder(int64_t started = 1) const {
    return PartFolder::make({"/proc/none", unsent()}, started).value();
  }

  // Returns how many it compressed.
  size_t pack_all(const os::Path& own, size_t on_disk = kParts) const {
    DiskPacker packer(own, machine(), UINT64_MAX);
    for (size_t i = 0; i < 2 * kParts; ++i)
      EXPECT_EQ(packer.add(part_numbered(i % kParts)), i % kParts);
    for (size_t i = 0; i < kParts; ++i)
      EXPECT_EQ(packer.id_of(i), format::object_id(format::compress(part_numbered(i))));
    const size_t compressed = packer.compressed_parts();
    const PackedParts all = std::move(packer).finish();
    EXPECT_EQ(all.on_disk.parts.size(), on_disk);
    EXPECT_EQ(all.in_memory.size(), kParts - on_disk);
    for (const Part& part : PartList::decode(all.on_disk.encode()).parts) {
      const Bytes object = read_file(own / part.name).substr(Part::kHeadBytes);
      EXPECT_EQ(format::object_id(object), part.id);
      EXPECT_EQ(object.size(), part.bytes);
    }
    return compressed;
  }

 private:
  std::string root_ = testing::TempDir() + "parts-XXXXXX";
};

TEST_F(Packing, AMachineCompressesEachPartOnce) {
  EXPECT_EQ(pack_all(new_folder().path()), kParts);
  remove_unused_part_folders({unsent()});
  EXPECT_EQ(pack_all(new_folder().path()), 0);
  fs::remove_all(machine());
  EXPECT_EQ(pack_all(new_folder().path()), kParts);
}

TEST_F(Packing, RoomsThatPackTogetherEachGetEveryPart) {
  std::vector<std::future<size_t>> rooms(4);
  for (auto& room : rooms)
    room = std::async(std::launch::async, [this] { return pack_all(new_folder().path()); });
  for (auto& room : rooms) room.get();
  EXPECT_EQ(pack_all(new_folder().path()), 0);
}

TEST_F(Packing, OnlyPartsThatWereDamagedSinceArePackedAgain) {
  pack_all(new_folder().path());
  const std::vector<fs::path> files(fs::directory_iterator(machine()), {});
  (std::fstream(files[0]).seekp(Part::kHeadBytes + 2) << "damage").flush();
  fs::resize_file(files[1], 0);
  fs::last_write_time(files[2], fs::file_time_type());  // Only old.
  fs::copy_file(files[3], files[4], fs::copy_options::overwrite_existing);
  EXPECT_EQ(pack_all(new_folder().path()), 3);
  EXPECT_EQ(pack_all(new_folder().path()), 0);
}

TEST_F(Packing, PartsThatRottedAnywhereWithTheirTimesKeptAreAllPackedAgain) {
  pack_all(new_folder().path());
  const std::vector<fs::path> files(fs::directory_iterator(machine()), {});
  for (size_t i = 0; i < kParts; ++i) {
    const fs::file_time_type time = fs::last_write_time(files[i]);
    Bytes content = read_file(files[i]);
    content[i * (content.size() - 1) / (kParts - 1)] ^= 1;
    std::fstream(files[i]) << content;
    fs::last_write_time(files[i], time);
  }
  EXPECT_EQ(pack_all(new_folder().path()), kParts);
  EXPECT_EQ(pack_all(new_folder().path()), 0);
}

TEST_F(Packing, WithNoDiskTheyStayInMemoryUpToALimit) {
  EXPECT_EQ(pack_all("", 0), kParts);
  DiskPacker packer("", machine(), 1);
  EXPECT_THAT([&] { packer.id_of(packer.add("part")); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("does not fit on the disk")));
}

TEST_F(Packing, AFolderStaysWhileItIsOpenOrItsSessionHasAFile) {
  const os::Path spare = unsent() / "spare";
  const PartFolder open = new_folder(1);
  const os::Path rescued = new_folder(2).path(), copied = new_folder(3).path(),
                 unused = new_folder(4).path();
  fs::create_directory(spare);
  write_file(unsent() / ".0000000000002-session-writer.rescue", "", 0600);
  write_file(spare / "0000000000003-session-copy-writer.marks", "", 0600);
  remove_unused_part_folders({unsent(), spare, "/proc/none"});
  EXPECT_TRUE(exists(open.path()) && exists(rescued) && exists(copied));
  EXPECT_FALSE(exists(unused));
  EXPECT_FALSE(PartFolder::open(unused));
}

}  // namespace
}  // namespace tickrec::uplink
