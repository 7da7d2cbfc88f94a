#include "format/window.hpp"
#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

struct Repairing : ::testing::Test, World {
  // Machines in these zones, each with a copy of `request`.
  std::vector<Machine*> holders(std::initializer_list<const char*> zones) {
    std::vector<Machine*> machines;
    for (const char* zone : zones) {
      machines.push_back(&add_machine(10 * kMB, zone));
      EXPECT_EQ(keep(*machines.back(), request), Keep::Reply::HELD);
    }
    universe.run_for(2s);
    return machines;
  }

  protocol::DropSpares drop_order(std::initializer_list<const Machine*> keepers) const {
    protocol::DropSpares order;
    order.set_mark(request.hold().mark().id());
    order.add_holds(request.hold().id());
    for (const Machine* keeper : keepers) *order.add_keepers() = keeper->info();
    return order;
  }

  protocol::CopyHolds copy_order(const Machine& to) const {
    protocol::CopyHolds order;
    order.set_mark(request.hold().mark().id());
    order.add_holds(request.hold().id());
    *order.mutable_to() = to.info();
    return order;
  }

  Keep request = new_keep(2 * kMB);
};

TEST_F(Repairing, CopiesAHoldOnceThoughTwoGatewaysOrderIt) {
  const Machine& source = *holders({""})[0];
  Machine& target = add_machine();
  os::Task<protocol::CopyHolds::Reply> other =
      protocol::call(client.host(), source.address(), copy_order(target), 1min);
  other.start();
  ask(source, copy_order(target));
  EXPECT_LT(target.counter("received_bytes"), 2'100'000U);
  target.lose_power();
  EXPECT_TRUE(has(target, request));
}

TEST_F(Repairing, ASessionsStartFollowsItsMarkOntoAFullDiskAndStaysThere) {
  const Machine& source = add_machine();
  const Machine& target = add_machine();
  Room room = new_room();
  for (int interval = 0; interval < 5; ++interval) store(source, room, play(room, 60));
  const std::vector<Piece> last = play(room, 60);
  store(source, room, last, true);
  request = keep_of(room, last);
  const StepRange all{Step(0), Step(room.next_step - 1)};
  request.mutable_hold()->mutable_mark()->set_step(all.last.number());
  ASSERT_EQ(keep(source, request), Keep::Reply::HELD);
  flood(source, 12 * kMB);
  flood(target, 12 * kMB);

  ask(source, copy_order(target));
  universe.run_for(5s);
  flood(target, 12 * kMB);
  protocol::ListPieces question;
  question.set_session(room.info.id());
  *question.mutable_steps() = format::to_steps(all);
  const auto pieces = ask(target, question).pieces();
  EXPECT_TRUE(format::plan_window({pieces.begin(), pieces.end()}, all).whole());
}

TEST_F(Repairing, ARecorderSaysThatItIsSettlingAfterAStartAndAfterARepair) {
  const Machine& source = *holders({""})[0];
  Machine& target = add_machine();
  EXPECT_TRUE(ask(target, new_keep()).settling());
  universe.run_for(10s);
  EXPECT_TRUE(ask(target, new_keep()).settling())
      << "new gateways may not yet have begun to fill it";
  universe.run_for(6s);
  EXPECT_FALSE(ask(target, new_keep()).settling());
  held_on(target);
  target.restart();
  universe.run_for(10s);
  EXPECT_FALSE(ask(target, new_keep()).settling());
  ask(source, copy_order(target));
  EXPECT_TRUE(ask(target, new_keep()).settling());
}

TEST_F(Repairing, ARecorderThatKeptItsDiskIsSettlingOnlyIfAGatewayCouldOrderCopies) {
  Machine& target = *holders({""})[0];
  const auto is_settling_after_a_restart = [&] {
    target.restart();
    universe.run_for(1s);
    return ask(target, new_keep()).settling();
  };
  target.options.gateways = {"down:1", kGatewayAddress};
  EXPECT_TRUE(is_settling_after_a_restart());
  target.options.gateways = {"down:1"};
  EXPECT_FALSE(is_settling_after_a_restart());
  target.crash();
  target.storage = {};
  EXPECT_TRUE(is_settling_after_a_restart()) << "gateways may be coming back with it";
}

TEST_F(Repairing, ALateOrderDoesNotUndoARelease) {
  const Machine& source = *holders({""})[0];
  const Machine& target = add_machine();
  ask(target, release_of(request));
  ask(source, copy_order(target));
  EXPECT_FALSE(has(target, request));
}

TEST_F(Repairing, CopiesThatAreAllDamagedInDifferentPlacesMakeEachOtherWhole) {
  const std::vector<Machine*> m = holders({"", "", ""});
  for (int i = 0; i < 3; ++i) ASSERT_EQ(m[i]->rot(content_of(request.hold().pieces(1), i)), 1);
  for (Machine* machine : m) {
    EXPECT_TRUE(eventually([&] { return machine->counter("mended_holds") == 1; }));
  }
  universe.run_for(1s);
  for (Machine* machine : m) {
    EXPECT_FALSE(view_of(*machine).holds.at(request.hold().id()).damaged());
    machine->lose_power();
    EXPECT_TRUE(has(*machine, request));
  }
}

TEST_F(Repairing, CopiedHistoryKeepsItsAgeAndIsNotLive) {
  const Machine& source = add_machine();
  const Machine& target = add_machine();
  Room room = new_room();
  for (int i = 0; i < 3; ++i) store(source, room, play(room, 30));
  universe.run_for(5min);
  protocol::CopySession order;
  order.set_session(room.info.id());
  *order.mutable_steps() = format::to_steps(seconds(40, 90));
  *order.mutable_to() = target.info();
  ask(source, order);
  EXPECT_THAT(kept_on(target, room), ::testing::ElementsAre(seconds(30, 90)));
  EXPECT_FALSE(view_of(target).sessions.at(room.info.id()).live());
  EXPECT_NEAR(target.usage().oldest_unix_ms() - source.usage().oldest_unix_ms(), 0, 1000);
}

TEST_F(Repairing, DropsASpareForGoodOnceThreeOthersConfirm) {
  const std::vector<Machine*> m = holders({"", "", "", ""});
  // Another mark keeps the same objects and the same segment alive.
  Keep other = request;
  other.mutable_hold()->set_id(Bytes(HoldId::kSize, 'x'));
  ASSERT_EQ(keep(*m[0], other), Keep::Reply::HELD);
  ask(*m[0], drop_order({m[1], m[2], m[3]}));
  EXPECT_FALSE(has(*m[0], request));
  m[0]->restart();
  EXPECT_FALSE(has(*m[0], request));
  ASSERT_EQ(keep(*m[0], request), Keep::Reply::HELD);
  m[0]->lose_power();
  EXPECT_TRUE(has(*m[0], request));
}

TEST_F(Repairing, ASpareThatIsDroppedOnAFullDiskIsErasedOnceThereIsRoom) {
  const std::vector<Machine*> m = holders({"", "", "", ""});
  Keep other = request;
  other.mutable_hold()->set_id(Bytes(HoldId::kSize, 'x'));
  ASSERT_EQ(keep(*m[0], other), Keep::Reply::HELD);
  const uint64_t capacity = std::exchange(m[0]->storage.capacity_bytes, 0);
  ask(*m[0], drop_order({m[1], m[2], m[3]}));
  m[0]->storage.capacity_bytes = capacity;
  universe.run_for(5s);
  m[0]->restart();
  EXPECT_FALSE(has(*m[0], request));
}

TEST_F(Repairing, KeepsACopyUnlessThreeMachinesHaveCompleteOnes) {
  const std::vector<Machine*> m = holders({"", "", "", ""});
  const Machine& empty = add_machine();
  EXPECT_EQ(refusal(*m[0], drop_order({m[1], m[2], m[0]})), Cause::kUnavailable);
  EXPECT_EQ(refusal(*m[0], drop_order({m[1], m[2], m[2]})), Cause::kUnavailable);
  EXPECT_EQ(refusal(*m[0], drop_order({m[1], m[2], &empty})), Cause::kUnavailable);

  m[3]->options.machine = "m2";
  m[3]->restart();
  ASSERT_TRUE(has(*m[3], request));
  EXPECT_EQ(refusal(*m[0], drop_order({m[1], m[2], m[3]})), Cause::kUnavailable);
  EXPECT_TRUE(has(*m[0], request));
  universe.run_for(1s);
  EXPECT_FALSE(view_of(*m[0]).holds.at(request.hold().id()).leaving());
}

// The gateway that gave the order had not yet heard of the drain.
TEST_F(Repairing, KeepsACopyIfAKeeperIsBeingDrained) {
  const std::vector<Machine*> m = holders({"", "", "", ""});
  universe.run_for(5s);  // They have all joined the ledger by then.
  set_drain(*m[3], ledger::MemberRow::DRAINING);
  m[3]->restart();
  ASSERT_TRUE(has(*m[3], request));
  EXPECT_EQ(refusal(*m[0], drop_order({m[1], m[2], m[3]})), Cause::kUnavailable);
  EXPECT_TRUE(has(*m[0], request));
  EXPECT_EQ(refusal(*m[3], drop_order({m[0], m[1], m[2]})), std::nullopt);
}

TEST_F(Repairing, KeepsACopyThatIsTheOnlyOneInItsZone) {
  const std::vector<Machine*> m = holders({"east", "west", "west", "west"});
  EXPECT_EQ(refusal(*m[0], drop_order({m[1], m[2], m[3]})), Cause::kUnavailable);
  EXPECT_EQ(refusal(*m[1], drop_order({m[0], m[2], m[3]})), std::nullopt);
}

TEST_F(Repairing, OfFourThatAreAllToldToLeaveThreeStay) {
  const std::vector<Machine*> m = holders({"", "", "", ""});
  universe.wires.repeats = 0.3;
  for (int round = 0; round < 50; ++round) {
    os::Group<int, protocol::DropSpares::Reply> orders(client.host().loop);
    for (int i = 0; i < 4; ++i) {
      const auto order = drop_order({m[(i + 1) % 4], m[(i + 2) % 4], m[(i + 3) % 4]});
      orders.add(i, protocol::call(client.host(), m[i]->address(), order, 10s));
      universe.run_for(universe.random().up_to(2ms));
    }
    universe.run_for(1s);
    ASSERT_GE(std::ranges::count_if(m, [&](auto* it) { return it->usage().held_bytes() > 0; }), 3);
    for (Machine* machine : m) ASSERT_EQ(keep(*machine, request), Keep::Reply::HELD);
  }
}

TEST_F(Repairing, AHoldCallCancelsLeaving) {
  const std::vector<Machine*> m = holders({"", "", "", "", ""});
  universe.wires.cut("m0", "m4");  // So that it waits a while, with three confirmations.
  os::Task<protocol::DropSpares::Reply> dropping =
      protocol::call(client.host(), m[0]->address(), drop_order({m[1], m[2], m[3], m[4]}), 1min);
  dropping.start();
  universe.run_for(100ms);
  EXPECT_TRUE(view_of(*m[0]).holds.at(request.hold().id()).leaving());
  EXPECT_EQ(ask(*m[0], request).answer(), Keep::Reply::HELD);
  ASSERT_TRUE(universe.run_until([&] { return dropping.done(); }, 1min));
  EXPECT_TRUE(has(*m[0], request));
}

}  // namespace
}  // namespace tickrec::recorder::testing
