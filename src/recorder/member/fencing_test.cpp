// Rule 30, and what an operator can do with the cluster's key.
#include "recorder/member/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

using Kind = ledger::MoveResult::Kind;

struct Fencing : ::testing::Test, Cluster {
  Fencing() {
    options.bin_time = 1min;
    start(3);
    for (const Machine& machine : machines()) EXPECT_EQ(keep(machine, mark), Keep::Reply::HELD);
    EXPECT_TRUE(write_row());
  }
  Machine& start_copy_of(const Machine& original) {
    Machine& copy = add_stopped();
    copy.storage = original.storage.copy();
    copy.start();
    return copy;
  }

  Keep mark = new_keep();
};

TEST_F(Fencing, AFolderThatWakesElsewhereServesReadsAndCountsForNothing) {
  const Bytes id = machines()[0].info().id();
  machines()[0].crash();
  Machine& copy = start_copy_of(machines()[0]);
  universe.run_for(30s);
  EXPECT_TRUE(has(copy, mark));
  EXPECT_NE(copy.info().id(), id);
  EXPECT_EQ(refusal(copy, mark), Cause::kUnavailable);
  EXPECT_EQ(refusal(copy, store_of(new_room(), {})), Cause::kUnavailable);
  EXPECT_EQ(refusal(copy, protocol::ConfirmHolds()), Cause::kUnavailable);
  EXPECT_EQ(refusal(copy, protocol::WhichHolds()), Cause::kUnavailable);
  EXPECT_TRUE(copy.usage().disk_failing());
  EXPECT_FALSE(write_row());

  EXPECT_EQ(confirm_moves({copy.address()}).at(0).kind, Kind::kMoved);
  copy.lose_power();
  EXPECT_EQ(copy.info().id(), id);
  EXPECT_TRUE(has_keepers(3, 10s));
  held_on(copy);
  expect_all_rows();

  machines()[0].start();
  EXPECT_EQ(refusal(machines()[0], new_keep()), Cause::kUnavailable);
}

TEST_F(Fencing, ACopyIsFencedThoughItHasLostItsStanding) {
  Machine& copy = add_stopped();
  copy.storage = machines()[0].storage.copy();
  universe.run_for(1s);
  const Bytes id = machines()[0].info().id();
  const auto identity = copy.storage.names.extract(copy.options.data / "identity");
  for (int places = 0; copy.rot(id) > 0; ++places) ASSERT_LT(places, 1000);
  copy.storage.names[identity.key()] = identity.mapped();
  universe.wires.isolate(copy.options.machine);
  copy.start();
  EXPECT_THAT(copy.usage().trouble(), ::testing::HasSubstr("belongs at m0:7410"));
}

// A keeper's files are synced apart from the standing, so a snapshot may have only those.
TEST(FencingOfAnEarlyCopy, HoldsIfOnlyTheKeepersFilesTellOfItsCluster) {
  Cluster cluster;
  Machine& original = cluster.add_stopped();
  cluster.universe.wires.isolate(original.options.machine);
  original.start();
  cluster.universe.run_for(1s);
  Machine& copy = cluster.add_stopped();
  copy.storage = original.storage.copy();
  cluster.universe.wires.heal();
  cluster.seeds = {"m0:7410"};
  original.crash();
  original.options.seeds = cluster.seeds;
  original.start();
  for (int i = 0; i < 2; ++i) cluster.add_stopped().start();
  ASSERT_TRUE(cluster.has_keepers(3, 20s));
  const sim::Storage later = original.storage.copy();
  for (const auto& file : later.names) {
    if (file.first.extension() == ".keeper") copy.storage.names.insert(file);
  }
  copy.start();
  cluster.universe.run_for(10s);
  EXPECT_THAT(copy.usage().trouble(), ::testing::HasSubstr("belongs at m0:7410"));
}

TEST_F(Fencing, ACopyThatGivesOutItsOriginalsAddressStopsBeforeItCallsAnyoneElse) {
  Machine& copy = add_stopped();
  copy.storage = machines()[0].storage.copy();
  copy.options.advertise = [](const os::Address&) { return "m0:7410"; };
  sim::Process process(universe, copy.options.machine);
  process.start<Recorder>(process.host(), copy.options, process.gatekeeper());
  universe.run_for(5s);
  EXPECT_TRUE(process.failure().has_value());
  EXPECT_FALSE(gateway.views.contains(copy.options.machine));
  held_on(machines()[0]);
}

TEST_F(Fencing, ACopyWhoseOriginalRunsBecomesANewRecorder) {
  const Machine& copy = start_copy_of(machines()[0]);
  EXPECT_EQ(confirm_moves({copy.address()}).at(0).kind, Kind::kCopied);
  EXPECT_EQ(confirm_moves({copy.address()}).at(0).kind, Kind::kWasNotFenced);
  universe.run_for(5s);
  EXPECT_NE(copy.info().id(), machines()[0].info().id());
  EXPECT_TRUE(has_row(ledger::member_key(RecorderId(copy.info().id()))));
  held_on(copy);
  held_on(machines()[0]);
}

TEST_F(Fencing, AWholeClusterMovesWithOneCommand) {
  for (Machine& machine : machines()) machine.crash();
  seeds = {"m3:7410", "m4:7410", "m5:7410"};
  for (int i = 0; i < 3; ++i) start_copy_of(machines()[i]);
  EXPECT_FALSE(write_row());
  EXPECT_THROW(rebuild(machines()[3]), Error);
  confirm_moves(seeds);
  EXPECT_TRUE(has_keepers(3, 10s));
  expect_all_rows();
}

TEST_F(Fencing, AnotherKeyMovesAndRebuildsNothing) {
  const Machine& copy = start_copy_of(machines()[0]);
  const ledger::KeyHolder key = key_of(os::make_authority());
  EXPECT_EQ(desk.run(os::attempt(ledger::confirm_moves(desk.host(), key, {copy.address()})))
                .error()
                .cause(),
            Cause::kDenied);
  machines()[1].crash();
  EXPECT_EQ(desk.run(os::attempt(ledger::rebuild_ledger(desk.host(), key, seeds))).error().cause(),
            Cause::kDenied);
  EXPECT_EQ(refusal(copy, new_keep()), Cause::kUnavailable);
}

TEST_F(Fencing, OneThatWasDrainedWhileOffTakesNoMarkWhetherOrNotItCanCallOut) {
  Machine& retired = add_stopped();
  retired.start();
  universe.run_for(5s);
  const Bytes id = retired.info().id();
  retired.crash();
  make(drain_of(id, ledger::MemberRow::DRAINING));
  for (const char* other : {"m0", "m1", "m2", "gateway"}) universe.wires.cut("m3", other);
  retired.start();
  universe.run_for(10s);
  EXPECT_EQ(refusal(retired, new_keep()), Cause::kUnavailable);
  universe.wires.heal();
  retired.restart();
  EXPECT_EQ(refusal(retired, new_keep()), Cause::kUnavailable);
}

using Rebuilding = Fencing;

TEST_F(Rebuilding, DoesNothingToALedgerThatHasItsQuorum) {
  EXPECT_FALSE(rebuild(machines()[0]).was_needed);
  ASSERT_TRUE(is_confirmed());
  EXPECT_EQ(ledger.keepers().lineage().rebuilds(), 0U);
}

TEST_F(Rebuilding, FromOneOfThreeKeepsEvenTheLastAcknowledgedChange) {
  Machine& survivor = machines()[leader().options.machine == "m0" ? 1 : 0];
  ASSERT_TRUE(write_row());
  for (Machine& machine : machines()) machine.crash();
  survivor.lose_power();
  for (int i = 0; i < 2; ++i) add_stopped().start();
  const ledger::RebuildResult result = rebuild(survivor);
  EXPECT_EQ(result.silent_keepers.size(), 2U);
  EXPECT_TRUE(result.may_have_lost_changes);  // The other two may have drained it.
  EXPECT_TRUE(has_keepers(3, 10s));
  EXPECT_TRUE(write_row());
  expect_all_rows();
}

TEST_F(Rebuilding, FromAnOldDiskNeverPurgesAMarkWhoseUndoItMissed) {
  release(mark);
  const sim::Storage backup = machines()[0].storage.copy();
  restore(mark);
  for (Machine& machine : machines()) machine.crash();
  machines()[0].storage = backup.copy();
  machines()[0].start();
  for (int i = 0; i < 2; ++i) add_stopped().start();
  rebuild(machines()[0]);
  universe.run_for(3min);
  EXPECT_TRUE(has(machines()[0], mark));
  EXPECT_FALSE(has_row(ledger::bin_key(MarkId(mark.hold().mark().id()))));
}

TEST_F(Rebuilding, FromNothingTakesBackTheRowsOfKeepersThatReturn) {
  for (int i = 0; i < 3; ++i) {
    Machine& added = add_stopped();
    added.options.machine = machines()[i].options.machine;
    added.start();
  }
  universe.run_for(10s);
  for (int i = 0; i < 3; ++i) machines()[i].crash();
  EXPECT_TRUE(rebuild(machines()[3]).may_have_lost_changes);
  seeds = {"m3:7410"};
  ASSERT_TRUE(has_keepers(3, 10s));
  ASSERT_TRUE(write_row());
  for (int i = 0; i < 3; ++i) machines()[i].start();
  universe.run_for(1min);
  expect_all_rows();
  EXPECT_TRUE(has(machines()[0], mark));
}

}  // namespace
}  // namespace tickrec::recorder::testing
