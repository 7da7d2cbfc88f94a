#include "sdk/capture/write_marks.hpp"

#include <gmock/gmock.h>

#include "game/runtime/cards.hpp"

namespace tickrec::capture {
namespace {

using namespace game::cards;

// The largest world, at its usual address. Only its marks are read, so it need not be there.
class WriteMarksTest : public testing::Test {
 protected:
  std::vector<uint32_t> take() {
    std::vector<uint32_t> pages;
    const auto marked = marks_.take();
    for (const WrittenPage written : marked.value()) pages.push_back(written.page);
    return pages;
  }
  static uint64_t address_of(size_t page) { return ingame::kWorldAddress + page * kPageBytes; }

  WriteMarks marks_{{reinterpret_cast<const char*>(ingame::kWorldAddress), limits::kWorldBytes}};
};

TEST_F(WriteMarksTest, CoverAllOfTheLargestWorld) {
  constexpr size_t kMiddle = kMostPages / 2;
  for (const size_t page : {kMiddle - 1, kMiddle, kMostPages - 1}) mark(address_of(page), 1);
  EXPECT_THAT(take(), testing::ElementsAre(0, kMiddle - 1, kMiddle, kMostPages - 1));
  EXPECT_THAT(take(), testing::ElementsAre(0));
}

TEST_F(WriteMarksTest, OfAStepThatWroteUnseenAreClearedToo) {
  for (const size_t page : {size_t{7}, kMostPages / 2, kMostPages - 1}) mark(address_of(page), 1);
  mark_unseen();
  EXPECT_FALSE(marks_.take().has_value());
  EXPECT_THAT(take(), testing::ElementsAre(0));
}

// As a string instruction leaves them when it writes across the middle of the world.
TEST_F(WriteMarksTest, ThatRunOnPastTheTableStandForItsFirstCards) {
  constexpr size_t kMiddle = kMostPages / 2;
  std::memset(&byte_at(card_address(address_of(kMiddle - 1))), 1, 40);
  EXPECT_THAT(take(), testing::ElementsAre(0, kMiddle - 1, kMiddle, kMiddle + 1));
  EXPECT_THAT(take(), testing::ElementsAre(0));
}

TEST_F(WriteMarksTest, OfLargerCardsStandForThoseAndTheQuarterAfter) {
  const std::array<Quarters, 4> expected{0b1000, 0b1000, 0b1100, 0b1111};
  for (card_bits = kCardBits + 1; card_bits <= kMostCardBits; ++card_bits) {
    marks_.forget();
    mark(address_of(8) - 300, 1);
    const std::span<const WrittenPage> pages = marks_.take().value();
    EXPECT_THAT(std::vector(pages.begin(), pages.end()),
                testing::ElementsAre(testing::FieldsAre(0, 1),
                                     testing::FieldsAre(7, expected.at(card_bits - kCardBits - 1)),
                                     testing::FieldsAre(8, 1)));
  }
  card_bits = kCardBits;
}

}  // namespace
}  // namespace tickrec::capture
