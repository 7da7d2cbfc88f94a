// A copy of a server is not that server (rule 30).
#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"
#include "ledger/recovery.hpp"
#include "ledger/rows.hpp"
#include "protocol/hold_maker.hpp"

namespace tickrec::gateway::testing {
namespace {

using protocol::Ping;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

struct Fencing : SmallCluster {
  bool takes_marks(const std::string& recorder) {
    return static_cast<bool>(ask(keep_of_new_mark(), recorder));
  }
  // Returns the cluster's first mark.
  std::string begin_use() {
    const std::string mark = save_mark({"a", "b", "c"});
    universe.run_for(3 * kHeartbeat);
    return mark;
  }
  void admit(const std::string& server) { EXPECT_TRUE(ask(ledger::AdmitServer(), server)); }
  void wipe(const std::string& recorder) {
    running.erase(recorder);
    universe.storage(recorder) = {};
  }
  void stop(std::initializer_list<const char*> names) {
    for (const char* name : names) running.erase(name);
  }
  void start_with(const std::string& name, const std::string& gateway, const std::string& seed) {
    sim::Process& process = restart(name);
    const recorder::RecorderOptions options{.listen = name + ":1",
                                            .machine = name,
                                            .gateways = {gateway + ":1"},
                                            .seeds = {seed + ":1"},
                                            .data = "/data",
                                            .budget_bytes = kBudgetBytes};
    process.start<recorder::Recorder>(process.host(), options, process.gatekeeper());
  }
  void confirm_move(const std::string& recorder) {
    user.run(ledger::confirm_moves(user.host(), key, {recorder + ":1"}));
  }
  bool has_joined(const std::string& recorder) {
    protocol::ReadLedger question;
    question.add_ranges()->set_first(
        ledger::member_key(RecorderId(ask(Ping(), recorder)->recorder().id())));
    return ask(question, "a")->rows_size() == 1;
  }
  protocol::GetStatus::Reply status() { return *ask(protocol::GetStatus()); }

  const ledger::KeyHolder key{"operator/desk", [](BytesView order) {
                                return os::sign(order, sim::authority().private_key);
                              }};
};

TEST_F(Fencing, ARecorderThatHasMovedIsPlacedForARoomThatTriedItsOldAddress) {
  const protocol::Place::Reply before =
      *ask(protocol::place_request(fake_session(user.host().random), {}));
  stop({"f"});
  universe.storage("g") = universe.storage("f").copy();
  start_recorder("g");
  confirm_move("g");
  universe.run_for(10s);
  const protocol::Place again = protocol::place_request(
      fake_session(user.host().random), {before.recorders().begin(), before.recorders().end()});
  for (const char* server : {"west", "a"}) {
    auto placed = ask(again, server);
    ASSERT_EQ(placed->recorders_size(), 1) << server;
    EXPECT_EQ(placed->recorders(0).address(), "g:1");
  }
}

TEST_F(Fencing, ARoomLearnsWhereItsOldRecorderHasMoved) {
  protocol::Place request = protocol::place_request(fake_session(user.host().random), {});
  request.add_sought(ask(Ping(), "f")->recorder().id());
  stop({"f"});
  universe.storage("g") = universe.storage("f").copy();
  start_recorder("g");
  confirm_move("g");
  universe.run_for(10s);
  auto found = ask(request, "west");
  ASSERT_EQ(found->recorders_size(), 1);
  EXPECT_EQ(found->recorders(0).address(), "g:1");
}

// A backup of four recorders, with a gateway of its own. Its settings may still name live seeds.
struct Drill : Fencing, ::testing::WithParamInterface<const char*> {};

TEST_P(Drill, TakesNoMarkThoughAnEmptyRecorderJoinsItToTheLiveCluster) {
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) start_with(name, "east", "a");
  universe.run_for(10s);
  sim::Process& gateway = restart("drill");
  gateway.start<Gateway>(gateway.host(), GatewayOptions{.listen = "drill:1"}, gateway.gatekeeper());
  for (const std::string name : {"a", "b", "c"}) {
    universe.storage("drill-" + name) = universe.storage(name).copy();
    start_with("drill-" + name, "drill", GetParam());
  }
  start_with("drill-spare", "drill", "a");
  universe.run_for(30s);
  for (const std::string name : {"a", "b", "c"}) {
    EXPECT_FALSE(takes_marks("drill-" + name));
    EXPECT_TRUE(takes_marks(name));
  }
}

TEST_F(Fencing, ADrillsGatewayWithTheLiveSettingsDestroysNoLiveMark) {
  const std::string mark = begin_use();
  start_gateway("drill");
  universe.run_for(30s);
  protocol::ReleaseMarks request;
  request.add_marks(mark);
  for (const bool purge : {false, true}) {
    request.set_purge(purge);
    EXPECT_THAT(ask(request, "drill").error().what(), HasSubstr("tickrec admit drill:1"));
  }
  universe.run_for(1h);
  EXPECT_EQ(holders_of(mark).size(), 3);
  EXPECT_TRUE(ask(about<protocol::LocateMark>(mark)));

  EXPECT_THAT(status().awaiting_admission(), ElementsAre("drill:1"));
  admit("drill");
  start_gateway("drill");
  EXPECT_TRUE(ask(request, "drill"));
  EXPECT_THAT(status().warnings(), IsEmpty());
}

TEST_F(Fencing, ADrillsRecorderWithTheLiveSettingsTakesNoLiveMark) {
  universe.storage("drill") = universe.storage("a").copy();
  start_recorder("drill");
  universe.run_for(30s);
  EXPECT_FALSE(takes_marks("drill"));
}

TEST_F(Fencing, ADrillsEmptyRecordersWithTheLiveSettingsTakeNoLiveMark) {
  begin_use();
  const std::array drill{"drill-a", "drill-b", "drill-c"};
  for (const char* name : drill) start_recorder(name);
  universe.run_for(30s);
  for (const char* name : drill) EXPECT_FALSE(takes_marks(name));
}

TEST_F(Fencing, ASetUpEndsWithNoMarkOnceNoServerHasBeenAddedForAnHour) {
  for (const char* name : {"g", "h"}) {
    universe.run_for(50min);
    start_with(name, "east", "a");
    universe.run_for(kSettle);
    EXPECT_TRUE(has_joined(name));
  }
  universe.run_for(61min);
  start_recorder("drill");
  universe.run_for(kSettle);
  EXPECT_FALSE(has_joined("drill"));
  EXPECT_FALSE(takes_marks("drill"));
}

TEST_F(Fencing, TheFirstMarkEndsASetUpThoughNoGatewayRuns) {
  stop({"east", "west"});
  begin_use();
  start_with("drill", "east", "a");
  universe.run_for(kSettle);
  stop({"drill"});
  for (const char* name : {"east", "west"}) start_gateway(name);
  universe.run_for(kGrace);
  EXPECT_EQ(status().recorders_size(), 6);
}

TEST_F(Fencing, ACopyOfABlankFolderIsANewRecorderAndJoinsOnlyDuringTheSetUp) {
  universe.wires.isolate("drill");
  start_recorder("drill");
  universe.run_for(kSettle);
  const auto try_copy = [this](const char* name) {
    universe.storage(name) = universe.storage("drill").copy();
    start_recorder(name);
    universe.run_for(kSettle);
    const bool joined = has_joined(name);
    stop({name});
    return joined;
  };
  EXPECT_TRUE(try_copy("drill-early"));
  begin_use();
  EXPECT_FALSE(try_copy("drill-late"));
  universe.run_for(30s);
  EXPECT_EQ(status().recorders_size(), 7);

  protocol::Drain give_up;
  give_up.set_recorder("drill-early:1");
  give_up.set_change(protocol::Drain::LOST);
  ASSERT_TRUE(ask(give_up));
  universe.run_for(kSettle);
  EXPECT_EQ(status().recorders_size(), 6);
}

TEST_F(Fencing, ARecorderThatCannotHearThatItMustWaitIsOfferedToNoRoom) {
  begin_use();
  for (const char* live : {"a", "b", "c", "d", "e", "f"}) universe.wires.cut("drill", live);
  start_recorder("drill");
  start_with("a", "east", "drill");
  universe.run_for(30s);
  for (const char* server : {"west", "a"}) {
    std::vector<protocol::RecorderInfo> live;
    for (const char* name : {"a", "b", "c", "d", "e"})
      live.push_back(ask(Ping(), name)->recorder());
    auto placed = ask(protocol::place_request(fake_session(user.host().random), live), server);
    ASSERT_EQ(placed->recorders_size(), 1) << server;
    EXPECT_EQ(placed->recorders(0).address(), "f:1");
  }
}

TEST_F(Fencing, ADrillThatOnlyAGatewayHasMetStillWaitsOnceThatHasRestarted) {
  begin_use();
  stop({"a", "b", "c", "d", "e", "f"});
  universe.run_for(kSettle);
  const std::array drill{"drill-a", "drill-b", "drill-c"};
  for (const char* name : drill) start_recorder(name);
  universe.run_for(kSettle);
  for (const char* name : drill) start_recorder(name);
  for (const char* name : {"east", "west"}) start_gateway(name);
  universe.run_for(1min);
  for (const char* name : drill) EXPECT_FALSE(takes_marks(name));
}

TEST_F(Fencing, ADeletedDrillThatAGatewayHeardBeforeTheLedgerIsNotWaitedForByTheNext) {
  begin_use();
  for (os::Duration heard = 200ms; heard < 3s; heard += 200ms) {
    stop({"east", "west"});
    const auto live = {"a", "b", "c", "d", "e", "f"};
    stop(live);
    wipe("drill");
    start_gateway("east");
    start_recorder("drill");
    universe.run_for(kHeartbeat);
    for (const char* name : live) start_recorder(name);
    universe.run_for(heard);
    stop({"drill"});
    for (const char* name : {"east", "west"}) start_gateway(name);
    universe.run_for(kGrace);
    ASSERT_EQ(status().recorders_size(), 6) << heard / 1ms << " ms";
  }
}

TEST_F(Fencing, AnAddedRecorderIsAdmittedWithNoGatewayAndNoQuorum) {
  begin_use();
  start_with("g", "east", "a");
  universe.run_for(kSettle);
  EXPECT_THAT(status().warnings(), ElementsAre(HasSubstr("(g:1); unless they are a drill's")));
  stop({"east", "west", "c", "d", "e", "f"});
  admit("g");
  start_with("g", "east", "a");
  EXPECT_TRUE(takes_marks("g"));

  for (const char* name : {"east", "west"}) start_gateway(name);
  for (const char* name : {"c", "d", "e", "f"}) start_recorder(name);
  universe.run_for(2 * kGrace);
  EXPECT_TRUE(has_joined("g"));
  EXPECT_THAT(status().warnings(), IsEmpty());
}

TEST_F(Fencing, AWipedRecorderNeedsNoAdmissionNoGatewayAndNoQuorum) {
  begin_use();
  start_recorder("a-2");  // Its machine has a keeper already.
  universe.run_for(kSettle);
  stop({"east", "west", "d", "e", "f"});
  for (const char* name : {"c", "a-2"}) {
    wipe(name);
    start_with(name, "east", "a");
    universe.run_for(kSettle);
    EXPECT_TRUE(takes_marks(name)) << name;
  }
}

TEST_F(Fencing, ADrillThatFoundedItsOwnLedgerGetsNoPlaceInTheLiveOne) {
  begin_use();
  universe.run_for(5min);
  const std::array drill{"drill-a", "drill-b", "drill-c"};
  for (const char* name : drill) start_with(name, "nowhere", "drill-a");
  universe.run_for(30s);
  ASSERT_TRUE(ask(protocol::ReadLedger(), "drill-a"));
  for (const char* name : drill) start_with(name, "east", "drill-a");
  universe.run_for(1min);
  for (const char* name : drill) {
    EXPECT_FALSE(takes_marks(name));
    EXPECT_FALSE(has_joined(name));
  }
  EXPECT_TRUE(takes_marks("a"));
}

TEST_F(Fencing, ARebuildWithNoKeepersCopyKeepsTheEditsThatGatewaysHave) {
  const std::string mark = save_mark({"a", "b", "c", "d", "e", "f"});
  auto edit = about<protocol::EditMark>(mark);
  (*edit.mutable_facts())["owner"] = "ana";
  ASSERT_TRUE(ask(edit));
  const protocol::GetStatus::Reply before = status();
  for (const os::Address& address : before.keepers()) {
    const std::string keeper = address.substr(0, address.find(':'));
    running.erase(keeper);
    universe.storage(keeper) = {};
    start_recorder(keeper);
  }
  universe.run_for(kGrace);
  user.run(ledger::rebuild_ledger(user.host(), key, {"a:1", "b:1", "c:1", "d:1", "e:1", "f:1"}));
  universe.run_for(kGrace);
  ASSERT_TRUE(status().as_of().confirmed());
  EXPECT_TRUE(ask(about<protocol::DescribeMark>(mark))->summary().facts().contains("owner"));
}

TEST_F(Fencing, ARecorderThatHasJustMovedIsListedOnce) {
  stop({"f"});
  universe.storage("moved") = universe.storage("f").copy();
  start_recorder("moved");
  universe.run_for(kGrace);
  confirm_move("moved");
  universe.run_for(kSilence / 2);
  EXPECT_EQ(status().recorders_size(), 6);
  EXPECT_THAT(status().warnings(), IsEmpty());
}

TEST_F(Fencing, ARecorderThatHasMovedCountsThoughItsOldMachineStartsAgain) {
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) start_with(name, "east", "a");
  universe.run_for(10s);
  for (const auto& [old, gateway] : {std::pair("b", "east"), std::pair("d", "west")}) {
    const std::string moved = fmt::format("moved-{}", old);
    stop({old});
    universe.storage(moved) = universe.storage(old).copy();
    start_with(moved, gateway, "c");
    confirm_move(moved);
    universe.run_for(10s);
    running.erase(moved);
    start_with(old, gateway, "a");
    universe.run_for(5s);
    start_with(moved, gateway, "c");
    universe.run_for(30s);
    EXPECT_TRUE(takes_marks(moved));
    EXPECT_FALSE(takes_marks(old));
    EXPECT_NE(ask(Ping(), moved)->recorder().id(), ask(Ping(), old)->recorder().id());
  }
}

TEST_P(Drill, OpensItsMarksAndNeverCallsTheLiveCluster) {
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) start_with(name, "east", "a");
  universe.run_for(10s);
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(5s);
  std::set<std::string> crossings;
  universe.wires.on_reply = [&](const sim::Wires::Request& call, const Bytes&) {
    if (call.from != "desk" && call.from.starts_with("drill") != call.to.starts_with("drill"))
      crossings.insert(call.from + " to " + call.to);
  };
  for (const std::string name : {"a", "b", "c", "d"})
    universe.storage("drill-" + name) = universe.storage(name).copy();
  sim::Process& gateway = restart("drill");
  gateway.start<Gateway>(gateway.host(), GatewayOptions{.listen = "drill:1"}, gateway.gatekeeper());
  for (int start = 0; start < 2; ++start) {
    for (const std::string name : {"a", "b", "c", "d"})
      start_with("drill-" + name, "drill", GetParam());
    universe.run_for(2min);
  }
  EXPECT_THAT(crossings, IsEmpty());
  EXPECT_EQ(ask(about<protocol::LocateMark>(mark), "drill")->holders_size(), 3);
  protocol::ReleaseMarks release;
  release.add_marks(mark);
  EXPECT_FALSE(ask(release, "drill"));
  EXPECT_THAT(crossings, IsEmpty());
  // It still misses the two that were not copied, so it denies nothing that they may have.
  protocol::Survey survey;
  survey.mutable_subject()->set_prefix("0123456789");
  survey.set_time_ms(500);
  auto surveyed = ask(survey, "drill-a");
  EXPECT_EQ(surveyed->findings().answered(), 4U);
  EXPECT_EQ(surveyed->findings().silent(), 2U);
  universe.wires.on_reply = nullptr;
}
INSTANTIATE_TEST_SUITE_P(Seed, Drill, ::testing::Values("drill-a", "a"));

TEST_F(Fencing, ARecorderOnACopyOfALiveOnesFolderIsWarnedOfUntilItIsGivenItsOwnId) {
  const std::string mark = save_mark({"a", "b", "c"});
  const Bytes id = ask(Ping(), "a")->recorder().id();
  universe.storage("copy") = universe.storage("a").copy();
  cut({"a"}, {"copy"});
  start_recorder("copy");
  universe.run_for(kGrace);
  EXPECT_THAT(status().warnings(), Contains(HasSubstr("tickrec move copy:1")));

  universe.wires.heal();
  confirm_move("copy");
  universe.run_for(2 * kGrace);
  start_recorder("copy");
  EXPECT_NE(ask(Ping(), "copy")->recorder().id(), id);
  EXPECT_EQ(ask(Ping(), "a")->recorder().id(), id);
  universe.run_for(kGrace);
  EXPECT_EQ(status().recorders_size(), 7);
  EXPECT_THAT(status().warnings(), IsEmpty());
  EXPECT_EQ(holders_of(mark).size(), 3);
}

TEST_F(Fencing, ARecorderThatMovesToAnotherMachineKeepsItsId) {
  const Bytes id = ask(Ping(), "a")->recorder().id();
  running.erase("a");
  universe.storage("moved") = universe.storage("a").copy();
  start_recorder("moved");
  universe.run_for(kSettle);
  EXPECT_FALSE(takes_marks("moved"));
  confirm_move("moved");
  universe.run_for(kGrace);
  EXPECT_EQ(ask(Ping(), "moved")->recorder().id(), id);
  EXPECT_THAT(status().warnings(), IsEmpty());
}

}  // namespace
}  // namespace tickrec::gateway::testing
