#include "sdk/room/early_escape.hpp"

#include <gtest/gtest.h>

namespace tickrec::room {
namespace {

using namespace std::chrono_literals;

TEST(EarlyEscape, IsOnlyForAServerThatWaitsForItsHashes) {
  EarlyEscape early;
  early.note_escape(8ms, 12ms);
  EXPECT_FALSE(early.applies());
  EXPECT_FALSE(early.is_loading());
  early.allow();
  EXPECT_TRUE(early.applies());
}

TEST(EarlyEscape, NeedlessOnesAreRare) {
  EarlyEscape early;
  early.allow();
  uint32_t escapes = 0;
  for (uint32_t step = 0; step < 10 * EarlyEscape::kStepsPerNeedless; ++step) {
    escapes += early.applies() ? 1 : 0;
    early.applies() ? early.note_escape(5ms, 1ms) : early.note_no_escape();
    EXPECT_FALSE(early.is_loading());
  }
  EXPECT_EQ(escapes, EarlyEscape::kNeedlessForgiven + 10);
}

TEST(EarlyEscape, AStepThatReadsFilesMayWhenOrdinaryOnesHaveUsedUpTheirs) {
  EarlyEscape early;
  early.allow();
  while (early.applies()) early.note_escape(5ms, 1ms);
  early.note_read();
  EXPECT_TRUE(early.applies());
  early.note_escape(5ms, 200ms);
  EXPECT_TRUE(early.is_loading());
  EXPECT_FALSE(early.applies());
}

TEST(EarlyEscape, NeedlessOnesAreRareEvenIfEveryStepReads) {
  EarlyEscape early;
  early.allow();
  uint32_t escapes = 0;
  for (uint32_t step = 0; step < 10 * EarlyEscape::kStepsPerNeedless; ++step) {
    early.note_read();
    escapes += early.applies() ? 1 : 0;
    early.applies() ? early.note_escape(5ms, 1ms) : early.note_no_escape();
  }
  EXPECT_EQ(escapes, EarlyEscape::kNeedlessForgivenAfterRead + 10);
}

TEST(EarlyEscape, LongStepsAreALoadUntilThereAreTooManyInARow) {
  EarlyEscape early;
  early.allow();
  for (uint32_t step = 1; step <= 2 * EarlyEscape::kMostStepsOfLoad; ++step) {
    early.note_escape(5ms, 15ms);
    EXPECT_TRUE(early.applies());
    EXPECT_EQ(early.is_loading(), step <= EarlyEscape::kMostStepsOfLoad);
  }
  early.note_no_escape();
  EXPECT_FALSE(early.is_loading());
  early.note_escape(5ms, 200ms);
  EXPECT_TRUE(early.is_loading());
}

}  // namespace
}  // namespace tickrec::room
