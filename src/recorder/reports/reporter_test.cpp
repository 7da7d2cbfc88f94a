#include "protocol/known_gateways.hpp"
#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

using Reporting = OneRecorder;

TEST_F(Reporting, ListsAHoldWithoutItsObjectsAndThenItsRelease) {
  const Keep request = held_on(machine);
  universe.run_for(50ms);
  const protocol::HoldEntry entry = view_of(machine).holds.at(request.hold().id());
  EXPECT_EQ(entry.hold().mark().id(), request.hold().mark().id());
  EXPECT_EQ(entry.hold().pieces_size(), 0);
  EXPECT_EQ(entry.bytes(), 45'000U);

  client.run(
      os::attempt(protocol::call(client.host(), machine.address(), release_of(request), 0s)));
  ASSERT_TRUE(universe.run_until([&] { return view_of(machine).holds.empty(); }, 1s));
  EXPECT_EQ(view_of(machine).tombstones.size(), 1U);
}

TEST_F(Reporting, WithASlowHeartbeatOnlyAWindowIsReportedAtOnce) {
  gateway.reply.set_heartbeat_ms(3000);
  universe.run_for(3s);
  EXPECT_EQ(view_of(machine).heartbeat_ms, 3000);
  const uint64_t before = view_of(machine).sequence;
  universe.run_for(30s);
  EXPECT_EQ(view_of(machine).sequence - before, 10);

  ASSERT_TRUE(universe.run_until([&] { return view_of(machine).sequence > before + 10; }, 3s));
  Keep request = held_on(machine);
  universe.run_for(50ms);
  EXPECT_EQ(view_of(machine).holds.size(), 1);
  request.mutable_hold()->set_id(client.host().random.id<HoldId>().bytes());
  request.mutable_hold()->set_purpose(format::Hold::SHORTCUT);
  ASSERT_EQ(keep(machine, request), Keep::Reply::HELD);
  universe.run_for(1s);
  EXPECT_EQ(view_of(machine).holds.size(), 1);
  universe.run_for(2s);
  EXPECT_EQ(view_of(machine).holds.size(), 2);
}

TEST_F(Reporting, AFloodOfPressesSharesItsReports) {
  const auto flood = [&] {
    const uint64_t before = view_of(machine).sequence;
    for (int i = 0; i < 250; ++i, universe.run_for(20ms)) held_on(machine, 100);
    return view_of(machine).sequence - before;
  };
  universe.run_for(1s);
  flood();
  EXPECT_LT(flood(), 80);
  universe.run_for(150ms);
  EXPECT_EQ(view_of(machine).holds.size(), 500);
}

TEST_F(Reporting, AGatewayThatForgotEverythingHearsItAllAgain) {
  Room room = new_room();
  const std::vector<Piece> pieces = play(room, 10);
  const Piece report = piece(Piece::REPORT, 0, 99, 50);
  store(machine, room, {report});
  protocol::Append records;
  for (int i = 0; i < 1500; ++i) {
    ASSERT_EQ(keep(machine, keep_of(room, pieces)), Keep::Reply::HELD);
    records.MergeFrom(release_of(keep_of(room, {})));
  }
  ask(machine, records);
  ask(machine, records);
  gateway.views.clear();
  universe.run_for(2s);
  EXPECT_EQ(view_of(machine).holds.size(), 1500U);
  EXPECT_EQ(view_of(machine).tombstones.size(), 1500U);
  EXPECT_EQ(view_of(machine).reports.at(room.info.id()), content_of(report));
}

TEST_F(Reporting, ChangesArriveDespiteLostRepeatedAndLateMessages) {
  std::vector<Keep> held;
  held.reserve(30);
  for (int i = 0; i < 30; ++i) held.push_back(held_on(machine));
  universe.wires.loss = universe.wires.repeats = universe.wires.lateness = 0.2;
  for (int i = 0; i < 20; ++i) {
    ASSERT_TRUE(eventually([&] { return !refusal(machine, release_of(held[i])); }, 1h));
  }
  EXPECT_TRUE(eventually([&] { return view_of(machine).holds.size() == 10; }));
  EXPECT_EQ(view_of(machine).tombstones.size(), 20U);
}

// A gateway takes a recorder for silent while it lists.
TEST_F(Reporting, AReleaseOfThousandsStartsNoNewListing) {
  const Machine& large = add_machine(1000 * kMB);
  Room room = new_room();
  const std::vector<Piece> pieces = play(room, 10);
  protocol::Append releases;
  for (int i = 0; i < 11'000; ++i) {
    const Keep request = keep_of(room, pieces);
    ASSERT_EQ(keep(large, request), Keep::Reply::HELD);
    releases.MergeFrom(release_of(request));
  }
  const unsigned listings = gateway.listings;
  ask(large, releases);
  EXPECT_TRUE(eventually([&] { return view_of(large).holds.empty(); }));
  EXPECT_EQ(gateway.listings, listings);
}

TEST_F(Reporting, AnOldDiskServesAndStoresUntilAGatewayNamesThePurgesThatItMissed) {
  const Keep released = held_on(machine);
  const sim::Storage old_disk = machine.storage.copy();
  ask(machine, release_of(released));
  machine.crash();
  machine.storage = old_disk.copy();
  gateway.reply.set_caught_up(false);
  machine.start();

  universe.run_for(10s);
  EXPECT_TRUE(serves(machine, released.hold().pieces()));
  held_on(machine);

  *gateway.reply.mutable_tombstones() = release_of(released).tombstones();
  gateway.reply.set_caught_up(true);
  universe.run_for(2s);
  EXPECT_EQ(holds_on(machine, released).holds_size(), 0);
}

TEST_F(Reporting, LearnsOfOtherGatewaysFromTheFirst) {
  FakeGateway second(universe, "second");
  const Keep request = held_on(machine);
  gateway.reply.add_gateways("another-name-of-the-first:7400");
  gateway.reply.add_gateways("second:7400");
  EXPECT_TRUE(eventually([&] { return second.views["m0"].holds.contains(request.hold().id()); }));
}

TEST_F(Reporting, ForgetsGatewaysThatAreGoneAndSoHasRoomForNewOnes) {
  for (size_t i = 0; i < limits::kGateways; ++i)
    gateway.reply.add_gateways(fmt::format("g{}:1", i));
  universe.run_for(2s);
  FakeGateway late(universe, "late");
  gateway.reply.mutable_gateways()->DeleteSubrange(1, limits::kGateways - 1);
  gateway.reply.add_gateways("late:7400");
  universe.run_for(protocol::KnownGateways::kMemory - 10s);
  EXPECT_TRUE(late.views.empty());
  EXPECT_TRUE(eventually([&] { return !late.views.empty(); }));
}

TEST_F(Reporting, RemembersTheNeighboursThatItWasLastGiven) {
  for (const char* name : {"earlier", "later"}) {
    gateway.reply.clear_neighbours();
    gateway.reply.add_neighbours()->set_machine(name);
    universe.run_for(2s);
  }
  gateway.reply.clear_neighbours();
  machine.lose_power();
  universe.run_for(1s);
  EXPECT_THAT(view_of(machine).neighbours, ::testing::ElementsAre("later"));
}

TEST_F(Reporting, WhileDrainingItTakesNothingNewAndServesAll) {
  const Keep request = held_on(machine);
  set_drain(machine, ledger::MemberRow::DRAINING);
  EXPECT_EQ(refusal(machine, new_keep()), Cause::kUnavailable);
  EXPECT_EQ(refusal(machine, store_of(new_room(), {})), Cause::kUnavailable);
  EXPECT_TRUE(has(machine, request));
  set_drain(machine, ledger::MemberRow::ACTIVE);
  held_on(machine);
}

}  // namespace
}  // namespace tickrec::recorder::testing
