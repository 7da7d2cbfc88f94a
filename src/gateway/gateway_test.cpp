#include "gateway/gateway.hpp"

#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"
#include "protocol/directory.hpp"

namespace tickrec::gateway {
namespace {

using namespace protocol;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

using GatewayTest = testing::SmallCluster;

TEST_F(GatewayTest, AMarkOpensTheMomentItIsHeldEvenIfTheGatewayHasJustStarted) {
  for (const bool restarted : {false, true}) {
    if (restarted) start_gateway("west");
    auto located = ask(about<LocateMark>(save_mark({"a", "b", "c"})));
    EXPECT_EQ(located->holds_size(), 1);
    EXPECT_EQ(located->holders_size(), 3);
  }
}

TEST_F(GatewayTest, EvenANewGatewayKnowsWhetherAMarksShortcutMayStillCome) {
  const std::string old = save_mark({"a", "b", "c"});
  universe.run_for(kGrace);
  const std::string young = save_mark({"a", "b", "c"});
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  EXPECT_TRUE(ask(about<LocateMark>(old))->settled());
  EXPECT_FALSE(ask(about<LocateMark>(young))->settled());
}

TEST_F(GatewayTest, AGatewayThatIsCatchingUpLocatesThroughAPeerThatHas) {
  const std::string mark = save_mark({"a", "b", "c"});
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) universe.wires.cut(name, "west");
  start_gateway("west");
  universe.run_for(100ms);
  EXPECT_TRUE(ask(about<LocateMark>(mark)));
}

TEST_F(GatewayTest, ANewGatewayGoesOnCatchingUpWhileRecordersKeepArriving) {
  save_mark({"d", "e", "f"});
  running.clear();
  start_gateway("east");
  start_recorder("a");
  universe.run_for(5s);
  std::vector<os::Timer> arrivals;
  for (const char* name : {"b", "c", "d"}) {
    const os::Duration delay = 900ms * static_cast<int>(arrivals.size());
    arrivals.push_back(universe.scheduler.after(delay, [this, name] { start_recorder(name); }));
  }
  EXPECT_EQ(ask(SearchMarks(), "east")->total(), 1);
}

TEST_F(GatewayTest, OneEmptyRecorderIsNoProofThatThereIsNoMark) {
  const std::string mark = save_mark({"a", "b", "c"});
  running.clear();
  start_gateway("east");
  start_recorder("new");
  universe.run_for(kGrace);
  EXPECT_EQ(ask(about<LocateMark>(mark), "east").error().cause(), Cause::kUnavailable);
}

TEST_F(GatewayTest, StepsMayBeOnSilentRecordersIfThoseCouldHaveEveryCopy) {
  auto located = ask(about<LocateMark>(save_mark({"a", "b", "c"})));
  LocateSteps request;
  request.set_session(to_hex(located->holds(0).session().id()));
  for (const char* name : {"d", "e"}) running.erase(name);
  universe.run_for(2 * kSilence);
  EXPECT_EQ(ask(request)->silent_holders(), 0);
  running.erase("f");
  universe.run_for(2 * kSilence);
  EXPECT_EQ(ask(request)->silent_holders(), 3);
}

TEST_F(GatewayTest, RecordersThatNeverReportedMayHaveOtherCopiesOfStepsThatSeemWhole) {
  LocateSteps request;
  request.set_session(to_hex(store_history({"a", "b", "c"}).session().id()));
  for (const char* name : {"b", "c"}) running.erase(name);
  start_gateway("west");
  auto located = ask(request);
  EXPECT_EQ(located->pieces_size(), 3);
  EXPECT_EQ(located->silent_holders(), 2);
}

TEST_F(GatewayTest, AHolderThatComesUpDuringALookUpMayHaveTheMissingSteps) {
  LocateSteps request;
  request.set_session(to_hex(store_history({"a", "b", "c"}).session().id()));
  *request.mutable_steps() = format::to_steps({Step(5), Step(9)});
  running.erase("c");
  universe.run_for(2 * kSilence);
  running.at("d").pause();  // The survey waits for it.
  const os::Timer late = user.host().loop.after(100ms, [this] { start_recorder("c"); });
  auto located = ask(request);
  EXPECT_EQ(located->silent_holders(), 1);
}

TEST_F(GatewayTest, ALookUpOfEveryPieceWaitsForALateRecordersScreenshot) {
  Store store = store_history({"a", "b", "c"});
  store.add_objects("picture");
  *store.add_pieces() =
      format::pack(format::Piece::SCREENSHOT, {}, {format::Object("picture")}).piece;
  ASSERT_TRUE(ask(store, "c"));
  universe.run_for(kSettle);
  running.at("c").pause();
  const os::Timer late = user.host().loop.after(200ms, [this] { running.at("c").resume(); });
  LocateSteps request;
  request.set_session(to_hex(store.session().id()));
  request.set_every_piece(true);
  EXPECT_EQ(ask(request)->pieces_size(), 4);
}

TEST_F(GatewayTest, ALookUpOfEveryPieceGivesAFrozenHolderASecondAndCountsIt) {
  const Store store = store_history({"a", "b", "c"});
  universe.run_for(kSettle);
  running.at("c").pause();
  LocateSteps request;
  request.set_session(to_hex(store.session().id()));
  request.set_every_piece(true);
  const os::Time asked = universe.now();
  EXPECT_EQ(ask(request)->silent_holders(), 1);
  EXPECT_LT(universe.now() - asked, 1500ms);
}

TEST_F(GatewayTest, AFrozenHolderDelaysNoLookUp) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(1s);
  running.at("a").pause();
  running.at("b").pause();
  const os::Time asked = universe.now();
  EXPECT_TRUE(ask(about<LocateMark>(mark)));
  EXPECT_LT(universe.now() - asked, kPatience);
}

TEST_F(GatewayTest, NotFoundIsSaidOnlyWhenEveryRecorderHasBeenHeard) {
  EXPECT_EQ(ask(about<LocateMark>("0123")).error().cause(), Cause::kNotFound);
  running.erase("f");
  EXPECT_EQ(ask(about<LocateMark>("0123")).error().cause(), Cause::kUnavailable);
}

TEST_F(GatewayTest, AnEmptyGatewayKnowsThatItIsMissingAMarksHolders) {
  const std::string mark = save_mark({"a", "b", "c"});
  running.clear();
  start_gateway("east");
  for (const char* name : {"d", "e", "f"}) start_recorder(name);
  universe.run_for(kGrace);
  EXPECT_EQ(ask(about<LocateMark>(mark), "east").error().cause(), Cause::kUnavailable);
}

TEST_F(GatewayTest, TheFirstRoomOfANewClusterIsToldOfAZoneThatStartsLate) {
  running.clear();
  start_gateway("east");
  for (const char* name : {"n1", "n2", "n3"}) start_recorder(name, "north");
  const os::Timer late = universe.scheduler.after(4s, [this] { start_recorder("s1", "south"); });
  Place place;
  place.set_session(user.host().random.id<SessionId>().bytes());
  EXPECT_THAT(ask(place, "east")->zones(), ElementsAre("north", "south"));

  // Recorders hear of it in the reply to their next report. The room was answered sooner than that.
  universe.run_for(kHeartbeat);
  running.clear();
  start_gateway("east");
  for (const char* name : {"n1", "n2", "n3"}) start_recorder(name, "north");
  EXPECT_THAT(ask(place, "east")->zones(), ElementsAre("north", "south"));
}

TEST_F(GatewayTest, AReleaseOutlivesItsHoldersSilence) {
  grow_to_nine();
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(1s);
  for (const char* holder : {"a", "b", "c"}) running.at(holder).pause();
  ASSERT_TRUE(release(mark));
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  for (const char* holder : {"a", "b", "c"}) start_recorder(holder);
  universe.run_for(kGrace);
  EXPECT_THAT(ask(about<LocateMark>(mark)).error().what(), HasSubstr("released by desk"));
  ASSERT_TRUE(release(mark, Purging::kNow));
  EXPECT_EQ(ask(about<ListHolds>(from_hex(mark)), "a")->holds_size(), 0);
}

TEST_F(GatewayTest, AReleaseIsNotUndoneByNewGatewaysThatHearOnlyAHolderThatMissedIt) {
  const std::string released = save_mark({"a", "b", "c"});
  const std::string kept = save_mark({"a", "b", "c"});
  universe.run_for(1s);
  for (const char* name : {"a", "f"}) {
    universe.wires.isolate(name);
    universe.run_for(kGrace);
  }
  ASSERT_TRUE(release(released));
  for (const char* name : {"b", "c", "d", "e"}) running.erase(name);
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.wires.heal();
  start_recorder("g");
  universe.run_for(3 * kGrace);  // Repair copies it to f and g meanwhile.
  // Nothing in reach tells the two marks apart.
  for (const std::string& mark : {released, kept}) {
    EXPECT_FALSE(ask(about<LocateMark>(mark))->confirmed());
    EXPECT_FALSE(ask(about<DescribeMark>(mark))->as_of().confirmed());
  }
  EXPECT_FALSE(ask(SearchMarks())->as_of().confirmed());
  EXPECT_THAT(ask(GetStatus())->warnings(),
              Contains(HasSubstr("edits, releases, drains and revocations wait")));
  EXPECT_TRUE(ask(about<LocateMark>(save_mark({"a", "f", "g"}))));

  for (const char* name : {"b", "c", "d", "e"}) start_recorder(name);
  universe.run_for(2s);
  EXPECT_THAT(ask(about<LocateMark>(released)).error().what(), HasSubstr("released by desk"));
  EXPECT_TRUE(ask(about<LocateMark>(kept)));
}

TEST_F(GatewayTest, AMarkOpensFromItsRestartedHoldersWithTheOtherHalfAndTheGatewaysDown) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kGrace);
  running.clear();
  for (const char* name : {"a", "b", "c"}) start_recorder(name);
  universe.run_for(kSettle);
  Settings settings;
  settings.recorders = {"a:1"};
  Gateways none(user.host(), {});
  Directory directory(user.host(), none, settings);
  EXPECT_TRUE(user.run(os::attempt(directory.locate(about<LocateMark>(mark)))));
}

TEST_F(GatewayTest, ALookUpWaitsForLateHoldersThatMayHaveAWidening) {
  Keep keep = keep_of_new_mark();
  for (const char* holder : {"a", "b", "c"}) ask(keep, holder);
  keep.mutable_hold()->set_id(user.host().random.id<HoldId>().bytes());
  keep.mutable_hold()->set_purpose(format::Hold::WIDENED);
  for (const char* holder : {"b", "c", "d"}) ask(keep, holder);
  universe.run_for(1s);
  running.erase("c");
  universe.run_for(kSilence + 1s);
  for (const char* name : {"b", "d"}) running.at(name).pause();
  const os::Timer late = user.host().loop.after(400ms, [this] { running.at("d").resume(); });
  EXPECT_EQ(ask(about<LocateMark>(to_hex(keep.hold().mark().id())))->holds_size(), 2);
}

TEST_F(GatewayTest, NoThreeMachinesCanHideAReleaseThatAHolderWasCutOffFrom) {
  grow_to_nine();
  for (const os::Duration noticed_for : {0s, 5s}) {
    const std::string mark = save_mark({"a", "b", "c"});
    universe.run_for(1s);
    universe.wires.isolate("a");
    universe.run_for(noticed_for);
    ASSERT_TRUE(release(mark));
    const std::vector<std::string> knowing{"b", "c", "d"};
    for (const std::string& name : knowing) running.erase(name);
    for (const char* gateway : {"east", "west"}) start_gateway(gateway);
    universe.wires.heal();
    universe.run_for(kGrace);
    const auto located = ask(about<LocateMark>(mark));
    ASSERT_FALSE(located);
    EXPECT_THAT(located.error().what(), HasSubstr("released by desk"));
    for (const std::string& name : knowing) start_recorder(name);
    universe.run_for(kGrace);
  }
}

TEST_F(GatewayTest, WithNoQuorumAMarkIsListedUnconfirmedAndCanStillBeRerun) {
  const std::string mark = save_mark({"a", "b", "c"});
  LocateSteps steps;
  steps.set_session(to_hex(ask(about<LocateMark>(mark))->holds(0).session().id()));
  for (const char* name : {"b", "c", "d"}) running.erase(name);
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(kGrace);
  EXPECT_FALSE(ask(about<DescribeMark>(mark))->as_of().confirmed());
  EXPECT_EQ(ask(SearchMarks())->total(), 1);
  EXPECT_EQ(ask(about<LocateMark>(mark))->holds_size(), 1);
  EXPECT_EQ(ask(steps)->pieces_size(), 1);
}

TEST_F(GatewayTest, AGatewayThatIsCutOffFromTheKeepersConfirmsNoReleasedMark) {
  for (const bool peer_restarts : {false, true}) {
    const std::string mark = save_mark({"a", "b", "c"});
    universe.run_for(1s);
    universe.wires.cut("a", "west");
    universe.wires.cut("west", "a");
    for (const char* name : {"b", "c", "d", "e", "f"}) universe.wires.cut(name, "east");
    if (peer_restarts) start_gateway("west");
    universe.run_for(kGrace / 2);
    ASSERT_TRUE(release(mark, Purging::kNow));
    universe.run_for(2s);
    auto listed = ask(SearchMarks(), "east");
    EXPECT_TRUE(listed->total() == 0 || !listed->as_of().confirmed());
    EXPECT_EQ(ask(about<ListHolds>(from_hex(mark)), "a")->holds_size(), 0);
    universe.wires.heal();
    universe.run_for(kGrace);
  }
}

TEST_F(GatewayTest, AGatewayThatHeardNobodyDoesNotAnswerFromTheFirstToReturn) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kGrace);
  for (const char* name : {"a", "east"}) universe.wires.isolate(name);
  ASSERT_TRUE(release(mark));
  running.erase("west");
  universe.run_for(kSilence + 1s);
  for (const char* name : {"b", "c", "d", "e", "f"}) universe.wires.cut(name, "east");
  for (const char* name : {"a", "east"}) universe.wires.rejoin(name);
  start_recorder("a");
  universe.run_for(500ms);
  const os::Timer others = universe.scheduler.after(500ms, [this] {
    universe.wires.heal();
    for (const char* name : {"b", "c", "d", "e", "f"}) start_recorder(name);
  });
  EXPECT_EQ(ask(SearchMarks(), "east")->total(), 0);
}

TEST_F(GatewayTest, AListThatWithholdsMarksSaysThatRecordersAreSilent) {
  save_mark({"a", "b", "c"});
  running.clear();
  start_gateway("east");
  start_recorder("a");
  universe.run_for(kGrace + 100ms);
  for (const char* name : {"b", "c", "d", "e", "f"}) start_recorder(name);
  for (int asked = 0; asked < 20; ++asked) {
    universe.run_for(20ms);
    auto listed = ask(SearchMarks(), "east");
    EXPECT_TRUE(listed->total() == 1 || listed->silent_recorders() > 0);
  }
}

TEST_F(GatewayTest, AClusterThatHasShrunkToTwoMachinesStillShowsItsMarks) {
  const std::string mark = save_mark({"a", "b", "c"});
  for (const char* name : {"f", "e", "d", "c"}) {
    running.erase(name);
    universe.run_for(kForget + kGrace);
  }
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  EXPECT_TRUE(ask(about<LocateMark>(mark)));
}

// They may be the larger side of a split, and have released it.
TEST_F(GatewayTest, FourMachinesOfSixThatGoAtOnceAreStillMissedAfterAnHour) {
  const std::string mark = save_mark({"a", "b", "c"});
  for (const char* name : {"c", "d", "e", "f"}) running.erase(name);
  universe.run_for(kForget + kGrace);
  EXPECT_TRUE(ask(about<LocateMark>(mark)));
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  EXPECT_FALSE(ask(about<LocateMark>(mark))->confirmed());
  for (const char* name : {"c", "d", "e", "f"}) start_recorder(name);
  universe.run_for(kGrace);
  EXPECT_TRUE(ask(about<LocateMark>(mark))->confirmed());
}

TEST_F(GatewayTest, GatewaysThatRestartInTurnDuringAnOutageVouchForEachOther) {
  const std::string mark = save_mark({"a", "b", "c"});
  for (const char* name : {"b", "c", "d"}) running.erase(name);
  for (const char* gateway : {"east", "west"}) {
    start_gateway(gateway);
    EXPECT_TRUE(ask(about<DescribeMark>(mark), gateway));
  }
}

TEST_F(GatewayTest, AReleaseIsNotAcknowledgedOnTwoMachines) {
  const std::string mark = save_mark({"a", "b", "c"});
  for (const char* name : {"c", "d", "e", "f"}) running.erase(name);
  EXPECT_EQ(release(mark).error().cause(), Cause::kUnavailable);
}

TEST_F(GatewayTest, AReleaseWaitsForMachinesThatAreRestarting) {
  const std::string mark = save_mark({"a", "b", "c"});
  for (const char* name : {"c", "d", "e"}) running.erase(name);
  running.at("f").pause();
  const os::Timer restart = user.host().loop.after(2s, [this] {
    for (const char* name : {"c", "d", "e"}) start_recorder(name);
  });
  EXPECT_TRUE(release(mark));
}

TEST_F(GatewayTest, AReleaseThatCouldNotBeAcknowledgedIsNotBegun) {
  const std::string mark = save_mark({"a", "b", "c"});
  for (const char* name : {"c", "d", "e", "f"}) running.erase(name);
  universe.run_for(2 * kSilence);
  EXPECT_THAT(release(mark).error().what(), HasSubstr("nothing was changed"));
  universe.run_for(kGrace);
  EXPECT_TRUE(ask(about<LocateMark>(mark)));
}

TEST_F(GatewayTest, ARepeatedEditDoesNotUndoALaterOne) {
  auto edit = about<EditMark>(save_mark({"a", "b", "c"}));
  for (const auto& [nonce, owner] : {std::pair(1, "ana"), {2, "bo"}, {1, "ana"}}) {
    edit.set_nonce(nonce);
    (*edit.mutable_facts())["owner"] = owner;
    ASSERT_TRUE(ask(edit));
  }
  EXPECT_EQ(ask(about<DescribeMark>(edit.mark()), "east")->summary().facts().at("owner"), "bo");
}

TEST_F(GatewayTest, ADrainSurvivesTheGatewaysAndEndsWithThreeCopiesElsewhere) {
  const std::string mark = save_mark({"a", "b", "c"});
  Drain drain;
  drain.set_recorder("a");
  drain.set_change(Drain::START);
  EXPECT_FALSE(ask(drain)->safe_to_stop());
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(kGrace);
  drain.set_change(Drain::NONE);
  EXPECT_TRUE(ask(drain)->safe_to_stop());
  running.erase("a");
  universe.run_for(kGrace);
  EXPECT_EQ(holders_of(mark).size(), 3);
  EXPECT_EQ(ask(GetStatus())->warnings_size(), 0);
}

TEST_F(GatewayTest, ARecorderThatFallsSilentWhileDrainingIsNotSafeUntilItsMarksAre) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kGrace);
  Drain drain;
  drain.set_recorder("a");
  drain.set_change(Drain::START);
  drain.set_recorder(to_hex(ask(drain)->recorder().id()));
  drain.set_change(Drain::NONE);
  std::erase_if(running, [](const auto& entry) {
    return !std::set<std::string>{"b", "c", "east", "west"}.contains(entry.first);
  });
  universe.run_for(3 * kGrace);
  ASSERT_EQ(holders_of(mark).size(), 2);
  EXPECT_FALSE(ask(drain)->safe_to_stop());

  start_recorder("d");
  universe.run_for(3 * kGrace);
  EXPECT_EQ(holders_of(mark).size(), 3);
  EXPECT_FALSE(ask(drain)->safe_to_stop());  // With e and f, it may have taken a mark since.
  start_recorder("e");
  universe.run_for(kGrace);
  EXPECT_TRUE(ask(drain)->safe_to_stop());
}

struct RevocationTest : GatewayTest {
  template <typename Request>
  std::optional<Cause> refusal(const Request& request, const std::string& server) {
    const auto outcome = thief.run(os::attempt(call(thief.host(), server + ":1", request, 10s)));
    return outcome ? std::nullopt : std::optional(outcome.error().cause());
  }

  sim::Process thief{universe, "thief", Role::kEngineer};
};

TEST_F(RevocationTest, SpreadsAmongRecordersThatHearNoGateway) {
  running.erase("east");
  for (const char* name : {"b", "c", "d", "e", "f"}) universe.wires.cut(name, "west");
  revoke_in_ledger("engineer/thief", "a:1");
  running.erase("west");
  EXPECT_EQ(refusal(Ping(), "a"), Cause::kDenied);
  universe.run_for(2 * kSilence);
  for (const char* name : {"b", "c", "d", "e", "f"})
    EXPECT_EQ(refusal(Ping(), name), Cause::kDenied);
}

TEST_F(RevocationTest, ReachesAGatewayThroughAnyRecorderThatKnows) {
  for (const char* name : {"a", "west"}) {
    universe.wires.cut(name, "east");
    universe.wires.cut("east", name);
  }
  revoke_in_ledger("engineer/thief", "a:1");
  universe.run_for(kSilence);
  EXPECT_EQ(refusal(SearchMarks(), "east"), Cause::kDenied);
}

TEST_F(RevocationTest, OutlivesEveryProcessOnAnyOneRecordersDisk) {
  ASSERT_EQ(refusal(Ping(), "a"), std::nullopt);
  revoke_in_ledger("engineer/thief", "a:1");
  universe.run_for(2s);
  for (const char* survivor : {"a", "b", "c", "d", "e", "f"}) {
    running.clear();
    universe.storage(survivor).lose_power(universe.random());
    start_recorder(survivor);
    EXPECT_EQ(refusal(Ping(), survivor), Cause::kDenied);
    start_gateway("east");
    EXPECT_EQ(refusal(SearchMarks(), "east"), Cause::kDenied);
  }
  start_gateway("east");
  EXPECT_EQ(refusal(ListWorkers(), "east"), Cause::kDenied);
  start_gateway("east");
  EXPECT_EQ(refusal(Place(), "east"), Cause::kDenied);
}

TEST_F(GatewayTest, ATokenThatFloodsItIsSlowedDown) {
  int answered = 0;
  while (answered < 10'000 && ask(SearchMarks())) ++answered;
  EXPECT_GT(answered, 100);
  EXPECT_LT(answered, 10'000);
}

}  // namespace
}  // namespace tickrec::gateway
