#include "gateway/repair_plan.hpp"

#include <gmock/gmock.h>

#include "gateway/fake_fleet.hpp"

namespace tickrec::gateway {
namespace {

using namespace testing;
using Kind = RepairOrder::Kind;
using ::testing::AnyOf;

struct RepairPlanTest : ::testing::Test, FakeFleet {
  std::optional<RepairOrder> order_for(const format::Hold& hold, unsigned attempt = 0) {
    return plan_repair(index, mark_of(hold), process.host().loop.now(), attempt).order;
  }
  format::Hold old_mark(std::initializer_list<size_t> holders) {
    format::Hold hold = new_mark(holders);
    pass(kGrace);
    return hold;
  }
};

TEST_F(RepairPlanTest, ANewHoldHasItsGrace) {
  add_recorders(5);
  const format::Hold hold = new_mark({0});
  const os::Time seen = process.host().loop.now();
  EXPECT_EQ(plan_repair(index, mark_of(hold), seen, 0).look_again, seen + kGrace);
  pass(kGrace - 1s);
  EXPECT_FALSE(order_for(hold));
  pass(1s);
  EXPECT_EQ(order_for(hold).value().copies_left, 1);
}

TEST_F(RepairPlanTest, ASilentRecorderHasItsGraceAndThenAllHoldsMoveTogether) {
  add_recorders(5);
  const format::Hold hold = new_mark({0, 1, 2});
  put(follow_up(random, hold, format::Hold::AFTERMATH), {0, 1, 2});
  pass(kGrace);
  recorders[0].silent = true;
  pass(kGrace - 1s);
  EXPECT_FALSE(order_for(hold));
  pass(1s);
  const RepairOrder order = order_for(hold).value();
  EXPECT_EQ(order.holds.size(), 2);
  EXPECT_THAT(order.actor->info.machine(), AnyOf("m1", "m2"));
  EXPECT_THAT(order.target->info.machine(), AnyOf("m3", "m4"));
  const RepairOrder retry = order_for(hold, 1).value();
  EXPECT_TRUE(retry.actor != order.actor && retry.target != order.target);
}

TEST_F(RepairPlanTest, ACopyThatIsKnownToBeLostIsNotWaitedFor) {
  add_recorders(5);
  pass(kSettle);
  const format::Hold hold = new_mark({0, 1, 2});
  recorders[0].restart();
  report();
  EXPECT_EQ(order_for(hold).value().kind, Kind::kCopyHolds);
}

TEST_F(RepairPlanTest, TheLastCopyDoesNotWait) {
  add_recorders(5);
  const format::Hold hold = old_mark({0, 1, 2});
  recorders[0].silent = recorders[1].silent = true;
  pass(kSilence);
  EXPECT_EQ(order_for(hold).value().actor->info.machine(), "m2");
}

TEST_F(RepairPlanTest, TheFirstRecorderBackFromAPartitionStartsNoStorm) {
  add_recorders(5);
  const format::Hold hold = old_mark({0, 1, 2});
  for (FakeRecorder& recorder : recorders) recorder.silent = true;
  pass(2 * kGrace);
  recorders[0].silent = recorders[4].silent = false;
  pass(1s);
  EXPECT_FALSE(order_for(hold));
}

TEST_F(RepairPlanTest, ADamagedCopyIsNoSourceAndIsMendedWhereItIs) {
  add_recorders(20);
  const format::Hold hold = old_mark({0, 1, 2});
  recorders[1].add(hold).set_damaged(true);
  report();
  for (const unsigned attempt : {0, 1, 2})
    EXPECT_NE(order_for(hold, attempt).value().actor->info.machine(), "m1");
  EXPECT_EQ(order_for(hold).value().target->info.machine(), "m1");
}

TEST_F(RepairPlanTest, TheSpreadOverZonesIsRestoredAndTheSpareIsInTheDoubledZone) {
  add_recorders(6, 3);
  const format::Hold hold = old_mark({0, 3, 1});
  EXPECT_EQ(order_for(hold).value().target->info.zone(), "z2");
  put(hold, {2});
  EXPECT_FALSE(order_for(hold));
  pass(kGrace);
  const RepairOrder drop = order_for(hold).value();
  EXPECT_EQ(drop.kind, Kind::kDropSpares);
  EXPECT_EQ(drop.actor->info.zone(), "z0");
  EXPECT_EQ(drop.keepers.size(), 3);
}

TEST_F(RepairPlanTest, TheOnlyCopyInAZoneIsNeverTheSpare) {
  add_recorders(5, 3);
  recorders[2].usage.set_trouble("its disk is full");
  for (int mark = 0; mark < 20; ++mark) {
    EXPECT_EQ(order_for(old_mark({0, 1, 2, 3})).value().actor->info.zone(), "z0");
  }
}

TEST_F(RepairPlanTest, AMarkMovesFromACrowdedShareToOneWithRoomInItsZone) {
  add_recorders(6, 3);
  const format::Hold hold = old_mark({0, 1, 2});
  EXPECT_FALSE(order_for(hold));
  recorders[1].usage.set_held_bytes(950);
  report();
  EXPECT_TRUE(marks_to_balance(index).contains(mark_of(hold).id));
  EXPECT_EQ(order_for(hold).value().target->info.machine(), "m4");

  put(hold, {4});
  pass(1s);
  const RepairOrder drop = order_for(hold).value();
  EXPECT_EQ(drop.kind, Kind::kDropSpares);
  EXPECT_EQ(drop.actor->info.machine(), "m1");
}

TEST_F(RepairPlanTest, NothingMovesToAShareThatItWouldCrowd) {
  add_recorders(4);
  const format::Hold hold = old_mark({0, 1, 2});
  const uint64_t bytes = mark_of(hold).window()->bytes;
  recorders[0].usage.set_held_bytes(1100);
  recorders[3].usage.set_share_bytes(4 * bytes);
  recorders[3].usage.set_held_bytes(3 * bytes);
  report();
  EXPECT_FALSE(order_for(hold));
  recorders[3].usage.set_held_bytes(2 * bytes);
  report();
  EXPECT_TRUE(order_for(hold));
}

TEST_F(RepairPlanTest, NothingMovesToAShareThatIsNearlyCrowded) {
  add_recorders(4);
  const format::Hold hold = old_mark({0, 1, 2});
  recorders[0].usage.set_held_bytes(1100);
  recorders[3].usage.set_held_bytes(850);
  report();
  EXPECT_FALSE(order_for(hold));
}

TEST_F(RepairPlanTest, AFullShareIsTheLastResort) {
  add_recorders(5);
  const format::Hold hold = old_mark({0, 1});
  recorders[2].usage.set_held_bytes(1000);
  recorders[3].usage.set_held_bytes(1000);
  report();
  EXPECT_EQ(order_for(hold).value().target->info.machine(), "m4");
  recorders[4].usage.set_held_bytes(1000);
  report();
  EXPECT_TRUE(order_for(hold));
}

TEST_F(RepairPlanTest, AReleasedMarksTombstoneIsRepairedAndItsHoldIsNot) {
  add_recorders(5);
  const format::Hold hold = new_mark({0, 1});
  recorders[2].next.add_tombstones()->set_mark(hold.mark().id());
  pass(kGrace + 1s);
  const RepairOrder order = order_for(hold).value();
  EXPECT_EQ(order.kind, Kind::kCopyRecords);
  EXPECT_EQ(order.records.tombstones_size(), 1);
}

TEST_F(RepairPlanTest, OnlyTheLostStepsThatAreStillKeptAreCopied) {
  add_recorders(5);
  const format::SessionInfo info = fake_session(random);
  for (const size_t holder : {0, 1}) recorders[holder].add(info, {Step(300), Step(2000)}, false);
  report();
  StepSet lost;
  lost.add({Step(0), Step(900)});
  const Session& session = *index.sessions().find(SessionId(info.id()));
  EXPECT_EQ(plan_session_repair(index, session, lost, 0).value().steps,
            StepRange(Step(300), Step(900)));
  recorders[2].add(info, {Step(300), Step(900)}, false);
  report();
  EXPECT_FALSE(plan_session_repair(index, session, lost, 0));
}

}  // namespace
}  // namespace tickrec::gateway
