#include "game/runtime/sort.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tickrec::ingame {
namespace {

template <size_t kBytes>
std::vector<std::array<uint8_t, kBytes>> random_items(size_t count) {
  std::mt19937 random(count);
  std::vector<std::array<uint8_t, kBytes>> items(count);
  for (auto& item : items) std::ranges::generate(item, std::ref(random));
  return items;
}

int by_first_byte(const void* one, const void* other, void* /*context*/) {
  return *static_cast<const uint8_t*>(one) / 8 - *static_cast<const uint8_t*>(other) / 8;
}

template <size_t kBytes>
void expect_stable_order(size_t count) {
  auto items = random_items<kBytes>(count);
  auto expected = items;
  std::ranges::stable_sort(expected, {}, [](const auto& item) { return item[0] / 8; });
  __wrap_qsort_r(items.data(), count, kBytes, by_first_byte, nullptr);
  EXPECT_TRUE(items == expected) << count << " items of " << kBytes << " bytes";
}

TEST(Sort, EqualItemsKeepTheirOrder) {
  for (const size_t count : {0, 1, 2, 3, 7, 100, 513, 2000}) {
    expect_stable_order<3>(count);
    expect_stable_order<4>(count);
    expect_stable_order<8>(count);
    expect_stable_order<200>(count);
    expect_stable_order<5000>(count);
  }
}

TEST(Sort, AComparatorThatContradictsItselfLosesNoItem) {
  const auto items = random_items<3000>(300);
  auto shuffled = items;
  std::mt19937 coin(1);
  const Comparator at_random = [](const void*, const void*, void* random) {
    return (*static_cast<std::mt19937*>(random))() % 2 == 0 ? -1 : 1;
  };
  __wrap_qsort_r(shuffled.data(), shuffled.size(), 3000, at_random, &coin);
  EXPECT_TRUE(std::ranges::is_permutation(shuffled, items));
}

}  // namespace
}  // namespace tickrec::ingame
