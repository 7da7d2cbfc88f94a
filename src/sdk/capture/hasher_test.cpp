#include "sdk/capture/hasher.hpp"

#include <gmock/gmock.h>
#include <xxhash.h>

#include "sdk/capture/scratch_world.hpp"
#include "sdk/capture/test_writer.hpp"

namespace tickrec::capture {
namespace {

TEST(PageHash, EveryVectorPathIsPlainXxh3) {
  std::vector<char> bytes(kPageBytes + 64);
  std::mt19937_64 random(1);
  for (size_t page = 0; page < 500; ++page) {
    std::ranges::generate(bytes, std::ref(random));
    const char* const start = &bytes[page % 64];
    for (const VectorPath& path : vector_paths()) {
      for (VectorPath::Kernel* const kernel : {path.hash_page, path.hash_page_of_run}) {
        ASSERT_EQ(kernel(start, page), XXH3_64bits_withSeed(start, kPageBytes, page)) << path.name;
      }
    }
  }
}

TEST(PageHash, EveryVectorPathGivesTheSameFromAnyWrittenQuarters) {
  std::mt19937_64 random(1);
  for (const VectorPath& path : vector_paths()) {
    for (size_t page = 0; page < 200; ++page) {
      std::vector<char> bytes(kPageBytes);
      PageSums sums;
      Quarters written = kAllQuarters;
      for (int round = 0; round < 20; ++round, written = random() & kAllQuarters) {
        for (size_t at = 0; at < kPageBytes; ++at) {
          if ((written >> at / kQuarterBytes & 1) != 0) bytes[at] = static_cast<char>(random());
        }
        ASSERT_EQ(path.hash_quarters(bytes.data(), page * 5003, written, &sums),
                  XXH3_64bits_withSeed(bytes.data(), kPageBytes, page * 5003))
            << path.name;
      }
    }
  }
}

// Stored logs hold these hashes, so this value may never change.
TEST(PageHash, TheStateHashIsFixed) {
  std::vector<char> world(3 * kPageBytes);
  for (size_t at = 0; at < world.size(); ++at) world[at] = static_cast<char>(at * at >> 3);
  EXPECT_EQ(static_cast<uint64_t>(hash_from_scratch(world)), 6901151046089821706U);
}

TEST(PageHash, SwappingTwoPagesChangesTheHash) {
  std::vector<char> world(2 * kPageBytes);
  world[0] = 1;
  const StateHash before = hash_from_scratch(world);
  std::swap(world[0], world[kPageBytes]);
  EXPECT_NE(hash_from_scratch(world), before);
}

class HasherTest : public testing::TestWithParam<Tracking> {};
INSTANTIATE_TEST_SUITE_P(Trackers, HasherTest,
                         testing::Values(Tracking::kMarks, Tracking::kAutomatic, Tracking::kScan));

TEST_P(HasherTest, EqualsAHashFromScratch) {
  for (const size_t pages : {1, 73, 512, 1291}) {
    const ScratchWorld world(pages * kPageBytes);
    Hasher hasher(world.bytes(), GetParam());
    TestWriter writer(world.bytes(), pages);
    for (int step = 0; step < 100; ++step) {
      writer.step();
      ASSERT_EQ(hasher.update(), hash_from_scratch(world.bytes())) << pages << " " << step;
    }
  }
}

TEST_P(HasherTest, GoesOnFromAKnownHash) {
  const ScratchWorld world(512 * kPageBytes);
  TestWriter writer(world.bytes(), 512);
  writer.step();
  const std::vector<char> before(world.bytes().begin(), world.bytes().end());
  Hasher hasher(world.bytes(), before, hash_from_scratch(before), GetParam());
  for (int step = 0; step < 100; ++step) {
    writer.step();
    ASSERT_EQ(hasher.update(), hash_from_scratch(world.bytes())) << step;
  }
}

TEST_P(HasherTest, ListsThePagesThatChanged) {
  const ScratchWorld world(1024 * kPageBytes);
  Hasher hasher(world.bytes(), GetParam());
  world.bytes()[700 * kPageBytes] = 1;
  world.bytes()[4 * kPageBytes - 1] = 1;
  world.bytes()[9 * kPageBytes] = 0;
  if (GetParam() == Tracking::kMarks)
    game::cards::mark(reinterpret_cast<uint64_t>(world.bytes().data()), 701 * kPageBytes);
  hasher.update();
  EXPECT_THAT(hasher.changed_pages(), testing::ElementsAre(3, 700));
}

TEST_P(HasherTest, ResetSeesWritesThroughAnotherMapping) {
  const ScratchWorld world(600 * kPageBytes);
  const MemoryFile file("world", world.bytes().size());
  Hasher hasher(map_populated(file, reinterpret_cast<uintptr_t>(world.bytes().data())), GetParam());
  Mapping(file, Mapping::Access::kReadWrite).bytes()[12345] = 1;
  EXPECT_EQ(hasher.reset(), hash_from_scratch(world.bytes()));
}

}  // namespace
}  // namespace tickrec::capture
