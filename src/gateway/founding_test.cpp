// Recorders that have lost their disks must not take themselves for a new cluster.
#include "gateway/small_cluster.hpp"
#include "ledger/recovery.hpp"

namespace tickrec::gateway::testing {
namespace {

// No recorder has seeds, so only the gateways can name the survivor.
struct Founding : SmallCluster {
  Founding() : SmallCluster("/data") {
    save_mark({"d", "e", "f"});
    universe.run_for(2min);
    survivor = ask(protocol::GetStatus())->keepers(0).substr(0, 1);
    std::erase(emptied, survivor);
  }
  void destroy_disks() {
    for (const std::string& name : emptied) {
      running.erase(name);
      universe.storage(name) = {};
    }
    universe.run_for(kSettle);
  }
  void start_emptied() {
    for (const std::string& name : emptied) start_recorder(name);
    universe.run_for(20s);
  }
  // Only east's disk can tell them from a new cluster.
  void start_emptied_with_no_witness() {
    running.erase(survivor);
    universe.wires.isolate("west");
    destroy_disks();
    start_gateway("east");
    start_emptied();
  }
  void cut_power_of(const std::string& gateway) {
    running.erase(gateway);
    universe.storage(gateway) = universe.storage(gateway).durable_copy();
  }
  void found_another() {
    running.erase("east");
    universe.storage("east") = {};
    start_emptied_with_no_witness();
    ASSERT_TRUE(confirms());
  }
  bool confirms() { return static_cast<bool>(ask(protocol::ReadLedger(), emptied.front())); }
  // West has just started, and the others need a moment to hear from it.
  void expect_nothing_confirmed_from_now() {
    universe.run_for(500ms);
    for (const os::Time end = universe.now() + 30s; universe.now() < end;) {
      EXPECT_FALSE(confirms());
      for (const char* gateway : {"east", "west"})
        EXPECT_FALSE(ask(protocol::GetVersion(), gateway)->as_of().confirmed());
      if (HasFailure()) return;
    }
  }
  std::string save_new_mark() {
    return save_mark({emptied[0].c_str(), emptied[1].c_str(), emptied[2].c_str()});
  }
  void rebuild() {
    const auto sign = [](BytesView order) { return os::sign(order, sim::authority().private_key); };
    const ledger::RebuildResult result = user.run(
        ledger::rebuild_ledger(user.host(), {"operator/desk", sign}, {emptied.front() + ":1"}));
    EXPECT_TRUE(result.was_needed);
    universe.run_for(30s);
    EXPECT_TRUE(ask(protocol::GetVersion())->as_of().confirmed());
  }

  std::string survivor;
  std::vector<std::string> emptied{"a", "b", "c", "d", "e", "f"};
};

TEST_F(Founding, WaitsForASilentKeeperThatAGatewayNamesThoughPressesDoNot) {
  running.erase(survivor);
  destroy_disks();
  start_emptied();
  EXPECT_FALSE(confirms());
  save_new_mark();
  rebuild();
}

TEST_F(Founding, NeedsNoOperatorOnceEveryRecorderHasAnsweredWithAnEmptyDisk) {
  emptied.push_back(survivor);
  destroy_disks();
  start_emptied();
  EXPECT_TRUE(release(save_new_mark()));
}

TEST_F(Founding, WaitsForASilentKeeperThatOnlyAGatewaysDiskNames) {
  start_emptied_with_no_witness();
  EXPECT_FALSE(confirms());
}

TEST_F(Founding, StillWaitsOnceThatGatewayHasFallenSilent) {
  start_emptied_with_no_witness();
  universe.wires.isolate("east");
  universe.run_for(1min);
  EXPECT_FALSE(confirms());
}

TEST_F(Founding, StillWaitsAfterGatewaysHaveLostPowerTwiceThoughPressesDoNot) {
  for (const char* gateway : {"east", "west"}) cut_power_of(gateway);
  start_emptied_with_no_witness();
  cut_power_of("east");
  start_emptied_with_no_witness();
  EXPECT_FALSE(confirms());
  auto status = ask(protocol::GetStatus(), "east");
  EXPECT_FALSE(status->as_of().confirmed());
  EXPECT_EQ(std::ranges::count_if(status->recorders(), &protocol::RecorderStatus::up), 5);
  const std::string mark = save_new_mark();
  universe.wires.heal();
  start_gateway("west");
  rebuild();
  EXPECT_TRUE(release(mark));
}

TEST_F(Founding, IsNotStoppedByANoteThatHasOutlivedEveryDisk) {
  emptied.push_back(survivor);
  destroy_disks();
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  start_emptied();
  EXPECT_TRUE(release(save_new_mark()));
}

TEST_F(Founding, IsNotEndedByANoteThatHasOutlivedEveryDisk) {
  for (const char* gateway : {"east", "west"}) cut_power_of(gateway);
  emptied.push_back(survivor);
  destroy_disks();
  start_emptied();
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(20s);
  EXPECT_TRUE(release(save_new_mark()));
}

TEST_F(Founding, IsEndedByAGatewayThatStartsLateAndHasNotedASilentKeeper) {
  cut_power_of("west");
  found_another();
  universe.wires.heal();
  start_gateway("west");
  expect_nothing_confirmed_from_now();
  save_new_mark();
  rebuild();
}

struct FoundingLongAgo : Founding {
  FoundingLongAgo() {
    cut_power_of("west");
    found_another();
    mark = save_new_mark();
    universe.run_for(5min);  // It now outranks the ledger that west has noted.
    universe.wires.heal();
    start_gateway("west");
  }
  std::string mark;
};

TEST_F(FoundingLongAgo, IsDisputedByANoteUntilARebuild) {
  expect_nothing_confirmed_from_now();
  start_gateway("west");
  expect_nothing_confirmed_from_now();
  save_new_mark();
  rebuild();
  EXPECT_TRUE(ask(ledger::AdmitServer())->was_waiting());  // It missed this ledger's set-up.
  EXPECT_TRUE(release(mark));
}

TEST_F(FoundingLongAgo, IsDisputedByANoteUntilTheSurvivorIsBack) {
  expect_nothing_confirmed_from_now();
  start_recorder(survivor);
  universe.run_for(20s);
  for (const char* gateway : {"east", "west"})
    EXPECT_TRUE(ask(protocol::GetVersion(), gateway)->as_of().confirmed());
}

TEST_F(FoundingLongAgo, IsDisputedByANoteUntilItsGatewayStops) {
  expect_nothing_confirmed_from_now();
  running.erase("west");
  EXPECT_TRUE(confirms());
}

TEST_F(Founding, IsEndedByANoteOfASilentMemberThoughEverySeatIsEmptied) {
  survivor = "abcdef";
  emptied.clear();
  auto status = ask(protocol::GetStatus());
  for (const std::string& keeper : status->keepers()) {
    emptied.push_back(keeper.substr(0, 1));
    std::erase(survivor, keeper.front());
  }
  cut_power_of("west");
  found_another();
  universe.wires.heal();
  start_gateway("west");
  universe.run_for(20s);
  EXPECT_FALSE(confirms());
  rebuild();
}

TEST_F(Founding, AtNewAddressesIsEndedByANoteUntilAnOperatorAdmitsAndRebuilds) {
  running.clear();
  emptied = {"drill1", "drill2", "drill3"};
  found_another();
  universe.wires.heal();
  start_gateway("west");
  universe.run_for(20s);
  EXPECT_FALSE(confirms());
  EXPECT_EQ(ask(protocol::GetStatus())->awaiting_admission_size(), 3);
  for (const std::string& name : emptied) ASSERT_TRUE(ask(ledger::AdmitServer(), name));
  rebuild();
  EXPECT_TRUE(release(save_new_mark()));
}

TEST_F(Founding, ByEmptiedMembersThatHadNoSeatsIsEndedByANote) {
  for (const char* name : {"g", "h", "i", "j", "k", "l"}) start_recorder(name);
  universe.run_for(1min);
  emptied = {"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"};
  auto status = ask(protocol::GetStatus());
  for (const std::string& keeper : status->keepers()) std::erase(emptied, keeper.substr(0, 1));
  running.clear();
  found_another();
  universe.wires.heal();
  start_gateway("west");
  universe.run_for(20s);
  EXPECT_FALSE(confirms());
  save_new_mark();
  rebuild();
}

TEST_F(Founding, OfADrillKnowsNothingOfTheNoteInACopyOfAGatewaysFolder) {
  universe.storage("drill") = universe.storage("east").copy();
  sim::Process& copy = restart("drill");
  const GatewayOptions options{.listen = "drill:1", .data = gateway_data};
  const Gateway& gateway = copy.start<Gateway>(copy.host(), options, copy.gatekeeper());
  universe.run_for(20s);
  EXPECT_TRUE(gateway.status().keepers().empty());
}

TEST_F(Founding, IsEndedByAGatewayThatWasCutOffAndKnowsOfASilentKeeper) {
  found_another();
  universe.wires.heal();
  universe.run_for(20s);
  EXPECT_FALSE(confirms());
  save_new_mark();
  rebuild();
}

TEST_F(Founding, ThatNobodyCouldPreventKeepsItsReleasesThroughARebuild) {
  universe.run_for(1h);  // In its first hour, a ledger takes over anybody's.
  found_another();
  const std::string mark = save_new_mark();
  universe.run_for(kSettle);
  protocol::ReleaseMarks request;
  request.add_marks(mark);
  ASSERT_TRUE(ask(request, "east"));
  universe.wires.heal();
  start_recorder(survivor);
  universe.run_for(20s);
  EXPECT_FALSE(confirms());
  rebuild();
  EXPECT_EQ(ask(about<protocol::DescribeMark>(mark))->summary().state(),
            protocol::MarkSummary::RELEASED);
}

// The set-up ends 2 s after the first mark, so after one of these delays that meets the founding.
struct FoundingAsTheSetUpEnds : SmallCluster, ::testing::WithParamInterface<int> {};

TEST_P(FoundingAsTheSetUpEnds, LeavesTheGatewayAdmitted) {
  running.erase("west");
  save_mark({"d", "e", "f"});
  universe.run_for(GetParam() * 1ms);
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) running.erase(name);
  // Or the old leader's last heartbeat would tell the emptied ones of its ledger.
  universe.run_for(2 * universe.wires.usual_delay);
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) {
    universe.storage(name) = {};
    start_recorder(name);
  }
  universe.run_for(20s);
  protocol::ReleaseMarks request;
  request.add_marks(save_mark({"d", "e", "f"}));
  const auto released = ask(request, "east");
  EXPECT_TRUE(released) << released.error().what();
}

INSTANTIATE_TEST_SUITE_P(DelaysMs, FoundingAsTheSetUpEnds, ::testing::Range(0, 3000, 250));

// An open bug: see the README.
TEST_F(Founding, DISABLED_EmptiedRecordersConfirmNothingThoughTheGatewayIsEmptyToo) {
  running.erase("east");
  universe.storage("east") = {};
  start_emptied_with_no_witness();
  EXPECT_FALSE(confirms());
}

}  // namespace
}  // namespace tickrec::gateway::testing
