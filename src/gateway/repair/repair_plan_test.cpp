#include "gateway/repair/repair_plan.hpp"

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

TEST_F(RepairPlanTest, ARecorderThatNamesNoZoneAddsNone) {
  add_recorders(4, 2);
  add_recorders(1);
  EXPECT_FALSE(order_for(old_mark({0, 1, 2})));
  EXPECT_EQ(order_for(old_mark({0, 2, 4})).value().target->info.zone(), "z1");
}

TEST_F(RepairPlanTest, ASilentRecorderHasItsGraceAndThenTheWindowGoesFirst) {
  add_recorders(5);
  const format::Hold hold = new_mark({0, 1, 2});
  for (const auto purpose : {format::Hold::AFTERMATH, format::Hold::LEAD_UP})
    put(follow_up(random, hold, purpose), {0, 1, 2});
  pass(kGrace);
  recorders[0].silent = true;
  pass(kGrace - 1s);
  EXPECT_FALSE(order_for(hold));
  pass(1s);
  const RepairOrder order = order_for(hold).value();
  EXPECT_THAT(order.holds, ::testing::ElementsAre(HoldId(hold.id())));
  EXPECT_THAT(order.actor->info.machine(), AnyOf("m1", "m2"));
  EXPECT_THAT(order.target->info.machine(), AnyOf("m3", "m4"));
  const RepairOrder retry = order_for(hold, 1).value();
  EXPECT_TRUE(retry.actor != order.actor && retry.target != order.target);

  put(hold, {retry.target->info.machine() == "m3" ? 3U : 4U});
  const RepairOrder rest = order_for(hold).value();
  EXPECT_EQ(rest.holds.size(), 2);
  EXPECT_EQ(rest.target, retry.target);
}

TEST_F(RepairPlanTest, ACopyThatIsKnownToBeLostIsNotWaitedFor) {
  add_recorders(5);
  pass(kSettle);
  const format::Hold hold = new_mark({0, 1, 2});
  recorders[0].restart();
  report();
  EXPECT_EQ(order_for(hold).value().kind, Kind::kCopyWindows);
}

TEST_F(RepairPlanTest, ANewGatewayThatHearsEveryoneDoesNotWaitForAnOldHold) {
  add_recorders(5);
  const format::Hold hold = fake_hold(random, fake_session(random));
  for (FakeRecorder& recorder : recorders) recorder.restart();
  recorders[4].silent = true;
  put(hold, {0, 1});
  pass(2 * kSettle);
  EXPECT_FALSE(order_for(hold));
  recorders[4].silent = false;
  pass(kSettle + 1s);
  EXPECT_TRUE(order_for(hold));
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

TEST_F(RepairPlanTest, ARefusedCopySoonGoesToTheOneRecorderThatHasRoom) {
  add_recorders(30);
  const format::Hold hold = old_mark({0, 1});
  for (size_t roomy = 2; roomy < recorders.size(); ++roomy) {
    for (size_t i = 0; i < recorders.size(); ++i)
      recorders[i].usage.set_room_for_bin_bytes(i == roomy ? 1000 : 0);
    report();
    std::set<std::string> tried;
    for (unsigned attempt = 0; attempt < protocol::kTargetsTried; ++attempt)
      tried.insert(order_for(hold, attempt).value().target->info.machine());
    EXPECT_TRUE(tried.contains(recorders[roomy].info.machine()));
  }
}

// Any of them may be able to thin its bin.
TEST_F(RepairPlanTest, ACopyThatKeepsBeingRefusedIsOfferedToEveryRecorder) {
  add_recorders(30);
  for (FakeRecorder& recorder : recorders) recorder.usage.set_room_for_bin_bytes(0);
  const format::Hold hold = old_mark({0, 1});
  std::set<const Recorder*> tried;
  for (unsigned attempt = 0; attempt < 40; ++attempt)
    tried.insert(order_for(hold, attempt).value().target);
  EXPECT_EQ(tried.size(), 28U);
}

TEST_F(RepairPlanTest, AZoneThatKeepsFailingDoesNotKeepAMarkAtTwoCopies) {
  add_recorders(15, 3);
  const format::Hold hold = old_mark({0, 1});
  std::set<std::string> zones;
  for (unsigned attempt = 0; attempt < protocol::kTargetsTried; ++attempt)
    zones.insert(order_for(hold, attempt).value().target->info.zone());
  EXPECT_GT(zones.size(), 1U);
}

TEST_F(RepairPlanTest, ARecorderThatRefusesRoomsIsTheLastResortOfAMarkThatIsShort) {
  add_recorders(4);
  const format::Hold hold = old_mark({0, 1});
  recorders[2].usage.set_trouble("live sessions fill it");
  report();
  EXPECT_EQ(order_for(hold).value().target->info.machine(), "m3");
  for (FakeRecorder& recorder : recorders) recorder.usage.set_trouble("live sessions fill it");
  report();
  EXPECT_THAT(order_for(hold).value().target->info.machine(), AnyOf("m2", "m3"));
}

TEST_F(RepairPlanTest, ARecorderThatRefusesRoomsIsTheLastResortForASecondZone) {
  add_recorders(6, 2);
  for (const size_t full : {1, 3, 5}) recorders[full].usage.set_trouble("live sessions fill it");
  EXPECT_EQ(order_for(old_mark({0, 2, 4})).value().target->info.zone(), "z1");
  EXPECT_FALSE(order_for(old_mark({0, 1, 2})));
}

TEST_F(RepairPlanTest, ASpareOfOneHoldDoesNotWaitForAnothersThirdZone) {
  add_recorders(6, 3);
  recorders[2].usage.set_held_bytes(1000);
  recorders[5].usage.set_held_bytes(1000);
  const format::Hold hold = new_mark({0, 1, 3});
  put(follow_up(random, hold, format::Hold::AFTERMATH), {0, 1, 2, 3});
  pass(kGrace);
  EXPECT_EQ(order_for(hold).value().kind, Kind::kDropSpares);
}

TEST_F(RepairPlanTest, ADrainDoesNotWaitForAThirdZoneThatReleasedMarksFill) {
  add_recorders(6, 3);
  const format::Hold hold = old_mark({0, 1, 2, 4});
  set_state(0, ledger::MemberRow::DRAINING);
  const Recorder& draining = *index.fleet().find(RecorderId(recorders[0].info.id()));
  EXPECT_FALSE(is_safe_from_drain(index, mark_of(hold), draining));
  recorders[3].usage.set_room_for_bin_bytes(0);
  report();
  EXPECT_TRUE(is_safe_from_drain(index, mark_of(hold), draining));
  EXPECT_EQ(order_for(hold).value().target->info.machine(), "m3");
}

}  // namespace
}  // namespace tickrec::gateway
