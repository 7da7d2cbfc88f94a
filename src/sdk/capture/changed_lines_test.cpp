#include "sdk/capture/changed_lines.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tickrec::capture {
namespace {

struct alignas(kPageBytes) Page : std::array<char, kPageBytes> {};

TEST(ChangedLines, UpdateTheNamedQuartersOfACopyAndTakeItBackAgain) {
  std::mt19937_64 random(1);
  for (UpdatePage* const update : ways_to_update_a_page()) {
    for (Quarters quarters = 0; quarters <= kAllQuarters; ++quarters) {
      for (const int changes : {0, 1, 50, 100'000}) {
        Page first{};
        std::ranges::generate(first, std::ref(random));
        Page live = first, copy = first;
        for (int count = 0; count < changes; ++count) ++live[random() % kPageBytes];

        std::vector<char> lines(kMostLineBytesOfPage);
        char* const end = update(kBlockPages, quarters, live.data(), copy.data(), lines.data());
        for (size_t at = 0; at < kPageBytes; ++at)
          ASSERT_EQ(copy[at], (quarters >> at / kQuarterBytes & 1) != 0 ? live[at] : first[at]);
        ASSERT_EQ(end == lines.data(), copy == first);
        for (ApplyLines* const apply : ways_to_apply_lines()) {
          Page taken_back = copy;
          apply({lines.data(), end}, 1, taken_back);
          ASSERT_TRUE(taken_back == first);
        }
      }
    }
  }
}

}  // namespace
}  // namespace tickrec::capture
