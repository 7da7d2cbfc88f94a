#include "gateway/index/readiness.hpp"

#include <gtest/gtest.h>

#include "gateway/fake_fleet.hpp"

namespace tickrec::gateway {
namespace {

struct ReadinessTest : ::testing::Test, testing::FakeFleet {
  Readiness readiness{process.host().loop, index, [] { return false; }};
};

TEST_F(ReadinessTest, RepairWaitsWhileALargeRecorderListsItsCopiesForTheFirstTime) {
  add_recorders(3);
  testing::FakeRecorder& large = recorders.emplace_back(random, "large");
  for (auto listed = 0s; listed < 3 * kLongestListing; ++listed) {
    large.next.set_more(true);
    pass(1s);
    ASSERT_FALSE(listed > kGrace / 2 && readiness.trusts_view());
  }
  pass(2 * kSettle);
  EXPECT_TRUE(readiness.trusts_view());
}

TEST_F(ReadinessTest, ItDoesNotWaitForOneThatStopsHalfway) {
  add_recorders(3);
  testing::FakeRecorder& large = recorders.emplace_back(random, "large");
  for (auto listed = 0s; listed < kGrace; ++listed) {
    large.next.set_more(true);
    pass(1s);
  }
  large.silent = true;
  pass(kSilence + 2 * kSettle);
  EXPECT_TRUE(readiness.trusts_view());
}

}  // namespace
}  // namespace tickrec::gateway
