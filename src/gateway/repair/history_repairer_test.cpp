#include "gateway/repair/history_repairer.hpp"

#include <gmock/gmock.h>

#include "gateway/fake_fleet.hpp"

namespace tickrec::gateway {
namespace {

using namespace testing;

// Steps 0 to 900 of a session were lost, and every disk is full.
struct HistoryPlanTest : ::testing::Test, FakeFleet {
  HistoryPlanTest() {
    add_recorders(5);
    loss.steps.add({Step(0), Step(900)});
  }
  void keep(size_t holder, uint64_t first, uint64_t last) {
    recorders[holder].add(info, {Step(first), Step(last)}, false);
  }
  std::optional<HistoryOrder> order() {
    report();
    return plan_history_repair(index, *index.sessions().find(SessionId(info.id())), loss, 0);
  }

  format::SessionInfo info = fake_session(random);
  Loss loss;
};

TEST_F(HistoryPlanTest, OnlyTheLostStepsThatAreStillKeptAreCopied) {
  for (FakeRecorder& recorder : recorders) recorder.usage.set_spare_bytes(1000);
  for (const size_t holder : {0, 1}) keep(holder, 300, 2000);
  EXPECT_EQ(order().value().steps, StepRange(Step(300), Step(900)));
  keep(2, 300, 900);
  EXPECT_FALSE(order());
}

TEST_F(HistoryPlanTest, AThirdCopyEvictsNothingUnlessEveryCopyIsWorthIt) {
  for (const size_t holder : {0, 1}) keep(holder, 0, 900);
  loss.worth = Loss::Worth::kSecondCopy;
  EXPECT_FALSE(order());
  loss.worth = Loss::Worth::kEveryCopy;
  EXPECT_TRUE(order());
  loss.worth = Loss::Worth::kSpareRoom;
  recorders[4].usage.set_spare_bytes(1000);
  EXPECT_EQ(order().value().target->info.machine(), "m4");
}

TEST_F(HistoryPlanTest, StepsWithOneCopyGetASecondEvenOnFullDisks) {
  keep(0, 0, 900);
  keep(1, 0, 400);
  keep(2, 601, 900);
  EXPECT_FALSE(order());
  loss.worth = Loss::Worth::kSecondCopy;
  EXPECT_EQ(order().value().steps, StepRange(Step(401), Step(600)));
}

}  // namespace
}  // namespace tickrec::gateway
