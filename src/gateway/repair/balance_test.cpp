#include "gateway/repair/balance.hpp"

#include <gmock/gmock.h>

#include "gateway/fake_fleet.hpp"

namespace tickrec::gateway {
namespace {

using namespace testing;

// A share is 1,000 bytes, and a mark 100.
struct BalanceTest : ::testing::Test, FakeFleet {
  os::Time now() { return process.host().loop.now(); }
  Moves moves() {
    report();
    return plan_moves(index, now(), 0);
  }
  void fill(std::initializer_list<size_t> holders, int marks) {
    for (int i = 0; i < marks; ++i) new_mark(holders);
    for (const size_t holder : holders) recorders[holder].usage.set_held_bytes(100 * marks);
    pass(kGrace);
  }
};

TEST_F(BalanceTest, AMarkMovesFromACrowdedShareToOneWithRoomInItsZone) {
  add_recorders(6, 3);
  const format::Hold hold = old_mark({0, 1, 2});
  EXPECT_TRUE(moves().empty());
  recorders[1].usage.set_held_bytes(950);
  const Move move = moves().at(mark_of(hold).id);
  EXPECT_EQ(order_for(index, mark_of(hold), move).value().target->info.machine(), "m4");

  put(hold, {4});
  pass(1s);
  const RepairOrder drop = plan_repair(index, mark_of(hold), now(), 0).order.value();
  EXPECT_EQ(drop.kind, RepairOrder::Kind::kDropSpares);
  EXPECT_EQ(drop.actor->info.machine(), "m1");
}

TEST_F(BalanceTest, NothingMovesToAShareThatItWouldCrowd) {
  add_recorders(4);
  const uint64_t bytes = mark_of(old_mark({0, 1, 2})).window()->bytes;
  recorders[0].usage.set_held_bytes(1100);
  recorders[3].usage.set_share_bytes(4 * bytes);
  recorders[3].usage.set_held_bytes(3 * bytes);
  EXPECT_TRUE(moves().empty());
  recorders[3].usage.set_held_bytes(2 * bytes);
  EXPECT_EQ(moves().size(), 1);
}

// A copy takes a little more than its hold's bytes. One that crowded its target was dropped there,
// and sent again for ever.
TEST_F(BalanceTest, AMoveForALargeWindowTellsItsTargetToKeepRoomForOne) {
  add_recorders(4);
  const format::Hold hold = old_mark({0, 1, 2});
  recorders[0].usage.set_held_bytes(700);
  recorders[0].usage.set_largest_window_bytes(300);
  const Move move = moves().at(mark_of(hold).id);
  EXPECT_EQ(order_for(index, mark_of(hold), move).value().up_to_percent, 65);

  recorders[0].usage.set_held_bytes(950);
  report();
  EXPECT_EQ(order_for(index, mark_of(hold), move).value().up_to_percent, kCrowdedPercent);
}

TEST_F(BalanceTest, NothingMovesToAShareThatIsNearlyCrowded) {
  add_recorders(4);
  old_mark({0, 1, 2});
  recorders[0].usage.set_held_bytes(1100);
  recorders[3].usage.set_held_bytes(800);
  EXPECT_TRUE(moves().empty());
}

TEST_F(BalanceTest, NoMoreMovesThanTheTargetHasRoomFor) {
  add_recorders(4);
  fill({0, 1, 2}, 10);
  recorders[3].usage.set_held_bytes(600);
  EXPECT_EQ(moves().size(), 3);
}

TEST_F(BalanceTest, CopiesOnTheirWayOutCountAsGone) {
  add_recorders(4);
  const format::Hold moving = new_mark({0, 1, 2});
  fill({0, 1, 2}, 9);
  recorders[0].usage.set_held_bytes(1000);
  EXPECT_EQ(moves().size(), 2);
  put(moving, {3});
  EXPECT_EQ(moves().size(), 1);
}

TEST_F(BalanceTest, ALargeFleetIsBalancedWhileUnderAFifthOfItHasRoom) {
  add_recorders(100);
  for (FakeRecorder& recorder : recorders) recorder.usage.set_held_bytes(950);
  fill({0, 1, 2}, 10);
  const auto moves_in_all_rounds = [&] {
    report();
    size_t count = 0;
    for (size_t round = 0; round < 10; ++round) count += plan_moves(index, now(), round).size();
    return count;
  };
  for (size_t i = 81; i < 100; ++i) recorders[i].usage.set_held_bytes(0);
  EXPECT_GT(moves_in_all_rounds(), 0);
  recorders[80].usage.set_held_bytes(0);
  EXPECT_EQ(moves_in_all_rounds(), 0);
}

TEST_F(BalanceTest, AFullThirdZoneStopsNeitherAMoveNorTheDropOfItsSpare) {
  add_recorders(6, 3);
  for (const size_t full : {2, 5}) recorders[full].usage.set_held_bytes(890);
  const format::Hold hold = old_mark({0, 1, 3});
  recorders[1].usage.set_held_bytes(950);
  ASSERT_TRUE(moves().contains(mark_of(hold).id));
  put(hold, {4});
  pass(kGrace);
  EXPECT_EQ(plan_repair(index, mark_of(hold), now(), 0).order.value().kind,
            RepairOrder::Kind::kDropSpares);
}

}  // namespace
}  // namespace tickrec::gateway
