#include "game/runtime/heap.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <random>
#include <span>
#include <utility>
#include <vector>

namespace tickrec::ingame {
namespace {

class HeapTest : public testing::Test {
 protected:
  static constexpr uint64_t kBytes = 4 << 20;

  HeapTest() {
    const auto begin = reinterpret_cast<uint64_t>(memory.data());
    heap.add_region(begin, begin + kBytes);
  }

  std::vector<char> memory = std::vector<char>(kBytes);
  FreeLists lists{};
  Heap heap{lists};
};

bool is_filled(std::span<const char> bytes, char value) {
  return std::ranges::all_of(bytes, [value](char byte) { return byte == value; });
}

TEST_F(HeapTest, RandomUseNeverOverlapsAndLeavesNoTrace) {
  const std::vector<char> at_first = memory;
  std::mt19937_64 random(1);
  std::vector<std::span<char>> live;
  for (int round = 0; round < 50'000; ++round) {
    const uint64_t size = 1 + random() % (random() % 100 == 0 ? 200'000 : 300);
    if (random() % 2 == 0 || live.empty()) {
      const uint64_t alignment = 1ULL << (random() % 10);
      char* payload = static_cast<char*>(heap.allocate(size, alignment));
      if (payload == nullptr) continue;
      ASSERT_EQ(reinterpret_cast<uint64_t>(payload) % std::max<uint64_t>(alignment, 16), 0);
      ASSERT_TRUE(is_filled({payload, size}, 0));
      std::ranges::fill(live.emplace_back(payload, size), static_cast<char>(size | 1));
      continue;
    }
    std::swap(live[random() % live.size()], live.back());
    std::span<char>& block = live.back();
    ASSERT_TRUE(Heap::is_allocated(block.data()));
    ASSERT_TRUE(is_filled(block, static_cast<char>(block.size() | 1)));
    if (heap.resize(block.data(), size)) {
      block = {block.data(), size};
      std::ranges::fill(block, static_cast<char>(size | 1));
    } else {
      heap.release(block.data());
      live.pop_back();
    }
  }
  for (const std::span<char> block : live) heap.release(block.data());
  EXPECT_TRUE(memory == at_first);
}

TEST_F(HeapTest, AllOfItCanBeUsedAndNoMore) {
  EXPECT_EQ(heap.allocate(kBytes), nullptr);
  EXPECT_EQ(heap.allocate(SIZE_MAX), nullptr);
  EXPECT_NE(heap.allocate(kBytes - 2 * sizeof(Block)), nullptr);
  EXPECT_EQ(heap.allocate(1), nullptr);
}

TEST_F(HeapTest, SmallBlocksDoNotMoveLargeOnes) {
  void* alone = heap.allocate(1 << 20);
  heap.release(alone);
  heap.allocate(100);
  EXPECT_EQ(heap.allocate(1 << 20), alone);
}

TEST_F(HeapTest, AFreedBlockIsNotAllocated) {
  void* first = heap.allocate(64);
  heap.allocate(64);
  heap.release(first);
  EXPECT_FALSE(Heap::is_allocated(first));
}

TEST(GrowingHeap, GrowsByTheShortfallAndMergesWithWhatWasFree) {
  std::vector<char> memory(1 << 20);
  FreeLists lists{};
  Heap heap(lists);
  const auto begin = reinterpret_cast<uint64_t>(memory.data());
  uint64_t end = begin + 1024;
  heap.add_region(begin, end);
  std::vector<void*> blocks;
  for (const auto& [size, alignment] : {std::pair(5000, 16), {1, 16}, {70'000, 4096}, {9000, 64}}) {
    ASSERT_EQ(heap.allocate(size, alignment), nullptr);
    const uint64_t new_end = end + Heap::shortfall(end, size, alignment);
    heap.extend_region(std::exchange(end, new_end), new_end);
    ASSERT_NE(blocks.emplace_back(heap.allocate(size, alignment)), nullptr);
  }
  for (void* block : blocks) heap.release(block);
  EXPECT_NE(heap.allocate(end - begin - 2 * sizeof(Block)), nullptr);
}

TEST_F(HeapTest, SealingLeavesNothingFree) {
  heap.allocate(64);
  heap.seal();
  EXPECT_EQ(heap.free_bytes(), 0);
  EXPECT_EQ(heap.allocate(1), nullptr);
}

}  // namespace
}  // namespace tickrec::ingame
