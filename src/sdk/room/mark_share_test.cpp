#include "sdk/room/mark_share.hpp"

#include <gtest/gtest.h>

namespace tickrec::room {
namespace {

double likely_after(MarkShare& share, std::initializer_list<double> looks) {
  share.begin_step();
  for (const double look : looks) share.add_look(look);
  return share.likely();
}

TEST(MarkShare, LooksThatDisagreeLeaveAStepLikeTheEarlierOnes) {
  MarkShare share;
  for (int step = 0; step < 1000; ++step) likely_after(share, {0, 0.3, 0});
  EXPECT_NEAR(likely_after(share, {0.7}), 0.1, 0.01);
  EXPECT_NEAR(likely_after(share, {0.7, 0, 0.7}), 0.1, 0.01);
}

TEST(MarkShare, ThreeLooksAtOneDenseLoopAreEnough) {
  MarkShare share;
  EXPECT_NEAR(likely_after(share, {0.6, 0.6, 0.6}), 0.6, 0.01);
}

TEST(MarkShare, DenseStepsDoNotMakeTheNextOneDense) {
  MarkShare share;
  for (int step = 0; step < 1000; ++step) likely_after(share, {0.7, 0.7, 0.7});
  EXPECT_LE(likely_after(share, {0, 0, 0}), 0.2);
}

TEST(MarkShare, LooksAtOnlyTheEndsOfStepsAreNeverSure) {
  MarkShare share;
  likely_after(share, {0, 0, 0.6});
  EXPECT_TRUE(share.is_rough());
  for (int step = 0; step < 1000; ++step) likely_after(share, {0.6});
  EXPECT_TRUE(share.is_rough());
  likely_after(share, {0, 0.3, 0});
  EXPECT_FALSE(share.is_rough());
}

TEST(MarkShare, OnlyRecentMarksThatAStepOutlastsAreInMidStep) {
  MarkShare share;
  for (int step = 0; step < 100; ++step) likely_after(share, {0, 0.6});
  EXPECT_FALSE(share.has_marks_in_mid_step());
  likely_after(share, {0.6, 0});
  EXPECT_TRUE(share.has_marks_in_mid_step());
  for (int step = 0; step < 16; ++step) likely_after(share, {0.6});
  EXPECT_FALSE(share.has_marks_in_mid_step());
}

TEST(MarkShare, CautionIsGreatestInAYoungRoomAndFadesWhereLooksFindNoMarks) {
  MarkShare share;
  EXPECT_EQ(likely_after(share, {0}), 0);
  EXPECT_GT(share.cautious(), 0.25);
  for (int step = 0; step < 1000; ++step) likely_after(share, {0});
  EXPECT_LT(share.cautious(), 0.02);
  for (int step = 0; step < 1000; ++step) likely_after(share, {0, 0.3, 0});
  EXPECT_GT(share.cautious(), 1.3 * share.likely());
}

}  // namespace
}  // namespace tickrec::room
