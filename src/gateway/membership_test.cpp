// Recorders and zones join and leave by what is stored, never by silence.
#include <gmock/gmock.h>

#include <ranges>

#include "gateway/small_cluster.hpp"
#include "ledger/recovery.hpp"
#include "protocol/hold_maker.hpp"

namespace tickrec::gateway::testing {
namespace {

using protocol::Drain;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

struct Membership : SmallCluster {
  Drain::Reply change(const std::string& recorder, Drain::Change change) {
    Drain request;
    request.set_recorder(recorder + ":1");
    request.set_change(change);
    return *ask(request);
  }
  bool drain(const std::string& recorder) {
    change(recorder, Drain::START);
    for (int seconds = 0; seconds < 120; ++seconds, universe.run_for(1s)) {
      if (change(recorder, Drain::NONE).safe_to_stop()) return true;
    }
    return false;
  }
  bool takes_marks(const std::string& recorder) {
    return static_cast<bool>(ask(keep_of_new_mark(), recorder));
  }
  void stop(std::initializer_list<const char*> names) {
    for (const char* name : names) running.erase(name);
  }
  // It still answers calls.
  void mute(const char* name) {
    for (auto& [address, receiver] : universe.wires.receivers) {
      receiver = [name, deliver = receiver](const auto& request, const auto& respond) {
        if (request.from != name) deliver(request, respond);
      };
    }
  }
  void start_gateways() {
    for (const char* name : {"east", "west"}) start_gateway(name);
    universe.run_for(10s);
  }
  void put_in_zone(const std::string& zone, std::initializer_list<const char*> names) {
    for (const char* name : names) start_recorder(name, zone);
    universe.run_for(10s);
  }
  protocol::Place::Reply placed_by(const std::string& server) {
    return *ask(protocol::place_request(fake_session(user.host().random), {}), server);
  }
  void expect_zones(const std::vector<std::string>& zones) {
    for (const char* server : {"west", "a"}) {
      const protocol::Place::Reply placed = placed_by(server);
      EXPECT_THAT(placed.zones(), ::testing::ElementsAreArray(zones)) << server;
      EXPECT_TRUE(placed.all_zones() || zones.size() > 1) << server;
    }
  }
  std::vector<std::string> warnings() {
    auto status = ask(protocol::GetStatus());
    return {status->warnings().begin(), status->warnings().end()};
  }
};

TEST_F(Membership, TwoDrainsAtOnceLeaveEnoughMachines) {
  for (const char* name : {"e", "f"}) ASSERT_TRUE(drain(name));
  const auto start = [&](std::string recorder, os::Address gateway) -> os::Task<> {
    Drain request;
    request.set_recorder(recorder);
    request.set_change(Drain::START);
    co_await os::attempt(protocol::call(user.host(), gateway, request, 10s));
  };
  os::Scope drains(user.host().loop);
  drains.spawn(start("c:1", "east:1"));
  drains.spawn(start("d:1", "west:1"));
  universe.run_for(20s);
  EXPECT_TRUE(takes_marks("c") || takes_marks("d"));
}

TEST_F(Membership, AGatewayThatIsCutOffCallsNoSilentRecorderSafeToStop) {
  ASSERT_TRUE(drain("a"));
  universe.run_for(5s);
  for (const char* server : {"a", "b", "c", "d", "e", "east"}) {
    for (const char* lone : {"west", "f"}) {
      universe.wires.cut(server, lone);
      universe.wires.cut(lone, server);
    }
  }
  universe.run_for(10s);
  Drain request;
  request.set_recorder("a:1");
  request.set_change(Drain::STOP);
  request.set_recorder(to_hex(ask(request, "east")->recorder().id()));
  for (const Drain::Change change : {Drain::START, Drain::NONE}) {
    request.set_change(change);
    auto reply = ask(request);
    EXPECT_FALSE(reply && reply->safe_to_stop());
  }
}

TEST_F(Membership, TheSmallerSideOfASplitUndoesNoDrain) {
  start_recorder("g");
  universe.run_for(10s);
  ASSERT_TRUE(drain("a"));
  for (const char* small : {"a", "b", "c", "west"}) {
    for (const char* large : {"d", "e", "f", "g", "east"}) {
      universe.wires.cut(small, large);
      universe.wires.cut(large, small);
    }
  }
  universe.run_for(10s);
  Drain undo;
  undo.set_recorder("a:1");
  undo.set_change(Drain::STOP);
  EXPECT_FALSE(ask(undo));
  EXPECT_FALSE(takes_marks("a"));
}

TEST_F(Membership, TheSideOfASplitThatCannotHearAnUndoCallsNothingSafeToStop) {
  grow_to_nine();
  start_recorder("j");
  ASSERT_TRUE(drain("a"));
  Drain request;
  request.set_recorder(to_hex(change("a", Drain::NONE).recorder().id()));
  universe.run_for(5s);
  cut({"a", "b", "c", "g", "h", "i", "j", "west"}, {"d", "e", "f", "east"});
  universe.run_for(10s);
  change("a", Drain::STOP);
  EXPECT_FALSE(ask(request, "east")->safe_to_stop());
}

// The dead may be the other side of a split, which calls it safe to stop.
TEST_F(Membership, WithMostMachinesDeadADrainIsUndoneOnceTheLedgerIsRebuilt) {
  start_recorder("g");
  ASSERT_TRUE(drain("a"));
  stop({"d", "e", "f", "g"});
  universe.run_for(10s);
  EXPECT_THAT([&] { change("a", Drain::STOP); },
              ::testing::ThrowsMessage<Error>(HasSubstr("tickrec rebuild")));
  EXPECT_FALSE(takes_marks("a"));
  const auto sign = [](BytesView order) { return os::sign(order, sim::authority().private_key); };
  user.run(ledger::rebuild_ledger(user.host(), {"operator/desk", sign}, {"b:1"}));
  change("a", Drain::STOP);
  EXPECT_TRUE(takes_marks("a"));
}

TEST_F(Membership, OneOfThreeThatWasGivenUpIsPutBack) {
  for (const char* name : {"d", "e", "f"}) {
    ASSERT_TRUE(drain(name));
    universe.run_for(kGrace);
    stop({name});
  }
  stop({"c"});
  universe.run_for(10s);
  protocol::Drain lost;
  lost.set_recorder("c");
  lost.set_change(Drain::LOST);
  ask(lost);
  start_recorder("c");
  for (const char* name : {"east", "west"}) start_gateway(name);
  universe.run_for(kGrace);
  ASSERT_FALSE(takes_marks("c"));
  change("c", Drain::STOP);
  EXPECT_TRUE(takes_marks("c"));
  EXPECT_TRUE(ask(protocol::GetVersion())->as_of().confirmed());
}

TEST_F(Membership, ALedgerThatIsFoundedAnewUsesNoVersionOfTheLast) {
  const uint64_t last_version = ask(protocol::SearchMarks())->as_of().version();
  running.clear();
  universe.run_for(kSettle);
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) universe.storage(name) = {};
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) start_recorder(name);
  for (const char* name : {"east", "west"}) start_gateway(name);
  universe.run_for(kGrace);
  protocol::EditMark edit = about<protocol::EditMark>(save_mark({"a", "b", "c"}));
  universe.run_for(kSettle);
  (*edit.mutable_facts())["status"] = "open";
  const auto edited = ask(edit);
  ASSERT_TRUE(edited) << edited.error().what();
  EXPECT_GT(ask(protocol::SearchMarks())->as_of().version(), last_version + 1000);
  (*edit.mutable_facts())["status"] = "fixed";
  edit.set_version(last_version);
  EXPECT_FALSE(ask(edit));
}

TEST_F(Membership, TheSmallerSideOfALongSplitDoesNotTakeItselfForTheCluster) {
  ASSERT_TRUE(drain("a"));
  Drain request;
  request.set_recorder(to_hex(change("a", Drain::NONE).recorder().id()));
  universe.run_for(5s);
  cut({"e", "f", "g", "west"}, {"a", "b", "c", "d", "east"});
  universe.run_for(kForget + kGrace);
  const std::string mark = save_mark({"b", "c", "d"});
  EXPECT_GT(ask(protocol::SearchMarks())->silent_recorders(), 0U);
  EXPECT_FALSE(ask(request)->safe_to_stop());

  sim::Process& added = restart("g");
  const recorder::RecorderOptions options{.listen = "g:1",
                                          .machine = "g",
                                          .gateways = {"west:1"},
                                          .data = "/data",
                                          .budget_bytes = kBudgetBytes};
  added.start<recorder::Recorder>(added.host(), options, added.gatekeeper());
  universe.run_for(1min);
  EXPECT_EQ(ask(about<protocol::LocateMark>(mark)).error().cause(), Cause::kUnavailable);
}

TEST_F(Membership, ADrainWaitsForAMarkThatItsRecorderTookUnheard) {
  cut({"a"}, {"east", "west"});
  universe.run_for(2 * kSilence);
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(2s);
  ASSERT_TRUE(drain("a"));
  EXPECT_EQ(holders_of(mark).size(), 3);
}

TEST_F(Membership, ARecorderThatCannotCallOutIsToldOfItsDrain) {
  mute("a");
  universe.run_for(2 * kSilence);
  ASSERT_TRUE(drain("a"));
  EXPECT_FALSE(takes_marks("a"));
}

TEST_F(Membership, SoIsOneThatWasOffUntilItsDrainWasOver) {
  stop({"a"});
  ASSERT_TRUE(drain("a"));
  mute("a");
  start_recorder("a");
  universe.run_for(1min);
  EXPECT_FALSE(takes_marks("a"));
}

TEST_F(Membership, ARecorderThatWasDrainedWhileOffHearsOfItWithNoGateway) {
  stop({"a"});
  universe.run_for(10s);
  ASSERT_TRUE(drain("a"));
  stop({"east", "west"});
  start_recorder("a");
  universe.run_for(2s);
  EXPECT_FALSE(takes_marks("a"));
}

TEST_F(Membership, ADrainOutlastsTheGatewaysAndARestartUntilItIsUndone) {
  save_mark({"a", "b", "c"});
  ASSERT_TRUE(drain("a"));
  stop({"east", "west"});
  universe.run_for(10s);
  EXPECT_FALSE(takes_marks("a"));
  universe.storage("a") = universe.storage("a").durable_copy();
  start_recorder("a");
  universe.run_for(10s);
  EXPECT_FALSE(takes_marks("a"));

  start_gateways();
  change("a", Drain::STOP);
  universe.run_for(3s);
  stop({"east", "west"});
  start_recorder("a");
  universe.run_for(10s);
  EXPECT_TRUE(takes_marks("a"));
}

TEST_F(Membership, ADrainThatNobodyWaitsForIsStoredAsDone) {
  save_mark({"a", "b", "c"});
  for (const char* name : {"d", "e", "f"}) change(name, Drain::START);
  universe.run_for(1min);
  stop({"d", "e", "f", "east", "west"});
  for (const char* name : {"a", "b", "c"}) start_recorder(name);
  start_gateways();
  EXPECT_THAT(warnings(), IsEmpty());
  EXPECT_EQ(ask(protocol::SearchMarks())->total(), 1U);
}

TEST_F(Membership, LateWordThatADrainIsDoneDoesNotOverruleItsUndo) {
  hold_back([](const std::string&, const ledger::Change& change) {
    return change.set_drain().state() == ledger::MemberRow::DRAINED;
  });
  change("a", Drain::START);
  universe.run_for(10s);
  Drain request;
  request.set_recorder("a:1");
  ASSERT_FALSE(ask(request, "west")->safe_to_stop());

  running.at("east").calendar_error = -1min;
  request.set_change(Drain::STOP);
  ASSERT_TRUE(ask(request, "east"));
  deliver_held_back();
  universe.run_for(10s);
  EXPECT_TRUE(takes_marks("a"));
}

TEST_F(Membership, AnEditSurvivesAZoneThoughTheHolderInTheOtherIsRestarting) {
  for (const char* name : {"g", "h", "i", "j"}) start_recorder(name, "north");
  put_in_zone("north", {"a", "b", "c", "d"});
  put_in_zone("south", {"e", "f"});
  std::vector<std::string> marks;
  while (marks.size() < 8) marks.push_back(save_mark({"a", "b", "e"}));
  universe.run_for(kSettle);
  stop({"e"});
  for (const std::string& mark : marks) {
    auto edit = about<protocol::EditMark>(mark);
    (*edit.mutable_facts())["owner"] = "ana";
    ASSERT_TRUE(ask(edit));
  }
  stop({"east", "west"});
  for (const char* name : {"a", "b", "c", "d", "g", "h", "i", "j"}) {
    stop({name});
    universe.storage(name) = {};
    start_recorder(name, "north");
  }
  start_recorder("e", "south");
  start_gateways();
  universe.run_for(kGrace);
  for (const std::string& mark : marks)
    EXPECT_TRUE(ask(about<protocol::DescribeMark>(mark))->summary().facts().contains("owner"));
}

TEST_F(Membership, AnEditGoesOnAsTheOtherZoneDies) {
  put_in_zone("north", {"a", "b", "c", "d", "g"});
  put_in_zone("south", {"e", "f"});
  auto edit = about<protocol::EditMark>(save_mark({"a", "b", "e"}));
  (*edit.mutable_facts())["owner"] = "ana";
  universe.run_for(kSettle);
  for (const char* name : {"e", "f"}) running.at(name).pause();
  EXPECT_TRUE(ask(edit));
}

TEST_F(Membership, ADrainMovesWhatClientsSentThoughTheLogHasItsCopies) {
  protocol::Store extras = store_history({"a", "b", "c", "d"});
  extras.clear_pieces();
  extras.clear_objects();
  for (const auto kind :
       {format::Piece::FRAMES, format::Piece::SCREENSHOT, format::Piece::REPORT}) {
    extras.add_objects(user.host().random.bytes(100));
    *extras.add_pieces() =
        format::pack(kind, {}, {format::Object(*extras.objects().rbegin())}).piece;
  }
  ASSERT_TRUE(ask(extras, "a"));
  ASSERT_TRUE(drain("a"));

  protocol::Fetch fetch;
  for (const format::Piece& piece : extras.pieces()) fetch.add_ids(piece.objects(0));
  EXPECT_TRUE(std::ranges::any_of(std::array{"b", "c", "d", "e", "f"}, [&](const char* other) {
    auto fetched = ask(fetch, other);
    return std::ranges::equal(fetched->objects(), extras.objects());
  }));
}

TEST_F(Membership, AMarkIsShortWhileAllItsCopiesAreInOneOfSeveralZones) {
  const auto is_short = Contains(HasSubstr("marks short of copies: 1"));
  put_in_zone("north", {"a", "b", "c", "d"});
  put_in_zone("south", {"e"});
  const std::string mark = save_mark({"a", "b", "e"});
  universe.run_for(5s);
  EXPECT_THAT(warnings(), ::testing::Not(is_short));
  stop({"e"});
  universe.run_for(2min);
  EXPECT_EQ(holders_of(mark).size(), 3);
  EXPECT_THAT(warnings(), is_short);
  start_recorder("e", "south");
  universe.run_for(1min);
  EXPECT_THAT(warnings(), ::testing::Not(is_short));
}

TEST_F(Membership, ADrainDoesNotWaitForAThirdZoneThatHasNoRoom) {
  put_in_zone("north", {"a", "b", "c"});
  put_in_zone("south", {"d", "e"});
  start_recorder("f", "attic", 1'000'000);
  universe.run_for(10s);
  for (int i = 0; i < 20; ++i) {
    protocol::Keep keep = keep_of_new_mark(100'000);
    for (const auto purpose : {format::Hold::WINDOW, format::Hold::LEAD_UP}) {
      keep.mutable_hold()->set_id(user.host().random.id<HoldId>().bytes());
      keep.mutable_hold()->set_purpose(purpose);
      for (const char* holder : {"a", "b", "d"}) ASSERT_TRUE(ask(keep, holder));
    }
  }
  universe.run_for(1min);
  EXPECT_TRUE(drain("a"));
}

TEST_F(Membership, AHoldThatAFullZoneRefusesDoesNotKeepTheMarksOtherHoldsWaiting) {
  put_in_zone("north", {"a", "b", "c"});
  put_in_zone("south", {"d", "e"});
  start_recorder("f", "attic", 1'000'000);
  universe.run_for(10s);
  save_mark({"b", "d", "f"}, 420'000);
  protocol::Keep window = keep_of_new_mark(500'000);
  for (const char* holder : {"b", "c", "d"}) ASSERT_TRUE(ask(window, holder));
  protocol::Keep lead_up = keep_of_new_mark();
  lead_up.mutable_hold()->set_purpose(format::Hold::LEAD_UP);
  *lead_up.mutable_hold()->mutable_mark() = window.hold().mark();
  *lead_up.mutable_hold()->mutable_session() = window.hold().session();
  for (const char* holder : {"a", "b", "c", "f"}) ASSERT_TRUE(ask(lead_up, holder));
  universe.run_for(1min);
  EXPECT_TRUE(drain("a"));
}

TEST_F(Membership, ADrainDoesNotWaitForAnEmptyThirdZoneThatIsSmallerThanAMark) {
  put_in_zone("north", {"a", "b", "c"});
  put_in_zone("south", {"d", "e"});
  start_recorder("f", "attic", 1'000'000);
  universe.run_for(10s);
  save_mark({"a", "b", "d"}, 900'000);
  universe.run_for(1min);
  EXPECT_TRUE(drain("a"));
}

struct LoweredBudget : Membership {
  // F is then restarted with a quarter of the room that its marks take.
  void overfill(const char* zone_of_d_and_e) {
    put_in_zone("north", {"a", "b", "c"});
    put_in_zone(zone_of_d_and_e, {"d", "e"});
    put_in_zone("attic", {"f"});
    for (int i = 0; i < 40; ++i) marks.push_back(save_mark({"a", "d", "f"}, 200'000));
    universe.run_for(kGrace);
    start_recorder("f", "attic", kLoweredBytes);
    universe.run_for(3min);
  }

  static constexpr uint64_t kLoweredBytes = 2'000'000;
  std::vector<std::string> marks;
};

TEST_F(LoweredBudget, MovesMarksOffTheOnlyRecorderOfAThirdZone) {
  overfill("south");
  EXPECT_LE(universe.storage("f").used_bytes(), kLoweredBytes);
  for (const std::string& mark : marks) EXPECT_EQ(holders_of(mark).size(), 3U);
}

TEST_F(LoweredBudget, LeavesNoMarkInOneZone) {
  overfill("north");
  for (const std::string& mark : marks) EXPECT_THAT(holders_of(mark), Contains("f"));
}

TEST_F(Membership, StatusWarnsWhileOnlySomeRecordersNameAZone) {
  put_in_zone("north", {"a", "b"});
  put_in_zone("south", {"c", "d"});
  EXPECT_THAT(warnings(), ElementsAre(HasSubstr("2 of 6 recorders name no zone")));
  put_in_zone("south", {"e", "f"});
  EXPECT_THAT(warnings(), IsEmpty());
}

struct TwoZones : Membership {
  TwoZones() {
    put_in_zone("north", {"a", "b", "c", "d"});
    put_in_zone("south", {"e", "f"});
    save_mark({"a", "b", "e"});
    universe.run_for(5s);
  }
};

TEST_F(TwoZones, OneThatIsSilentStaysUntilItIsGivenUp) {
  stop({"e", "f"});
  universe.run_for(2 * kForget);
  expect_zones({"north", "south"});
  EXPECT_THAT(warnings(), Contains(HasSubstr("they need 2 zones, and 1 can take them")));

  put_in_zone("north", {"g"});
  universe.run_for(5s);
  stop({"g"});  // A fleet seldom has every machine up.
  for (const char* name : {"e", "f"}) change(name, Drain::LOST);
  universe.run_for(30s);
  expect_zones({"north"});
}

TEST_F(TwoZones, ADrainWaitsForTheZonesOtherRecorderThoughItIsDown) {
  stop({"f"});
  universe.run_for(2 * kGrace);
  EXPECT_TRUE(drain("a"));
  EXPECT_FALSE(drain("e"));
  put_in_zone("south", {"f"});
  EXPECT_TRUE(drain("e"));
}

TEST_F(TwoZones, ADrainGoesOnOnceTheZonesOtherRecorderIsGivenUp) {
  stop({"f"});
  universe.run_for(2 * kGrace);
  change("f", Drain::LOST);
  EXPECT_TRUE(drain("e"));
}

TEST_F(TwoZones, OneThatWasRetiredIsNotBroughtBackByAnOldFolderThatNamesAReplacedDisk) {
  sim::Storage backup = universe.storage("a").copy();
  for (const char* name : {"e", "f"}) {
    stop({name});
    universe.storage(name) = {};
    put_in_zone("south", {name});
    universe.run_for(kGrace);
  }
  for (const char* name : {"e", "f"}) ASSERT_TRUE(drain(name));
  stop({"e", "f", "a"});
  start_gateways();
  universe.storage("a") = std::move(backup);
  put_in_zone("north", {"a"});
  universe.run_for(30s);
  expect_zones({"north"});
  EXPECT_THAT(warnings(), IsEmpty());
}

TEST_F(Membership, ADiskThatWasForgottenAndCameBackIsMissedAgainByANewGateway) {
  stop({"a"});
  sim::Storage unmounted = std::exchange(universe.storage("a"), {});
  start_recorder("a");
  universe.run_for(kGrace);
  stop({"a"});
  universe.storage("a") = std::move(unmounted);
  start_recorder("a");
  universe.run_for(kGrace);
  stop({"a"});
  start_gateways();
  EXPECT_THAT(warnings(), ElementsAre("1 of 6 recorders cannot be heard"));
}

TEST_F(TwoZones, OneThatIsPutBackIsNeededAgainByARoomThatHadDroppedIt) {
  for (const char* name : {"e", "f"}) ASSERT_TRUE(drain(name));
  universe.run_for(10s);
  const protocol::Place::Reply placed = placed_by("west");
  ASSERT_THAT(placed.zones(), ElementsAre("north"));
  for (const char* name : {"e", "f"}) change(name, Drain::STOP);
  universe.run_for(10s);

  const protocol::Keep keep = keep_of_new_mark();
  protocol::Gateways gateways(user.host(), {"west:1"});
  protocol::HoldOrder order{.hold = keep.hold(),
                            .candidates = {placed.recorders().begin(), placed.recorders().end()},
                            .more = protocol::placed_by(gateways, keep.hold().session()),
                            .attached = {keep.objects(0)}};
  order.zones.learn(placed);
  protocol::ObjectSender sender(user.host(), nullptr);
  const protocol::HoldResult result = user.run(protocol::make_hold(sender, order));
  EXPECT_TRUE(result.held());
  EXPECT_EQ(std::ranges::count(result.holders, "south", &protocol::RecorderInfo::zone), 1);
}

TEST_F(TwoZones, ServersWithNewDisksDoNotClaimToKnowThemAll) {
  stop({"a", "b", "c", "d", "e", "f", "east", "west"});
  for (const char* name : {"a", "b"}) universe.storage(name) = {};
  put_in_zone("north", {"a", "b"});
  start_gateways();
  EXPECT_FALSE(placed_by("west").all_zones());
  put_in_zone("north", {"c"});
  expect_zones({"north", "south"});
}

TEST_F(TwoZones, StatusWarnsWhenOneIsFullThoughMostSharesAreEmpty) {
  for (int i = 0; i < 17; ++i) save_mark({"e", "f", i % 2 == 0 ? "a" : "b"}, 500'000);
  universe.run_for(5s);
  EXPECT_THAT(warnings(), ElementsAre(HasSubstr("in every zone but 'north'")));
}

TEST_F(Membership, StatusWarnsWhenOnlyOneLargeDiskHasRoom) {
  start_recorder("a", "", 10 * kBudgetBytes);
  universe.run_for(5s);
  for (int i = 0; i < 17; ++i) {
    save_mark({"b", "c", "d"}, 500'000);
    save_mark({"a", "e", "f"}, 500'000);
  }
  universe.run_for(5s);
  EXPECT_THAT(warnings(), ElementsAre(HasSubstr("on all but 1 machines")));
}

TEST_F(Membership, RecordersWithFullDisksAreStillPlacedSoThatAPressIsRefused) {
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) universe.storage(name).capacity_bytes = 0;
  universe.run_for(10s);
  for (const char* server : {"west", "a"}) EXPECT_EQ(placed_by(server).recorders_size(), 3);
  EXPECT_EQ(ask(keep_of_new_mark(), "a")->answer(), protocol::Keep::Reply::SHARE_FULL);
}

TEST_F(Membership, ARebuildIsNotPutOffByALedgerThatEmptiedKeepersHaveJustFounded) {
  save_mark({"d", "e", "f"});
  universe.run_for(10min);
  const std::string survivor = ask(protocol::GetStatus())->keepers(0).substr(0, 1);
  universe.wires.isolate(survivor);
  std::set<std::string> emptied{"a", "b", "c", "d", "e", "f"};
  emptied.erase(survivor);
  for (const std::string& name : emptied) {
    running.erase(name);
    universe.storage(name) = {};
  }
  stop({"east", "west"});
  universe.run_for(kSettle);
  start_gateway("east");
  for (const std::string& name : emptied) start_recorder(name);
  universe.run_for(20s);
  ASSERT_TRUE(ask(protocol::ReadLedger(), *emptied.begin())->confirmed());
  // Its reads get through before its word of the old ledger does.
  for (auto& [address, receiver] : universe.wires.receivers) {
    receiver = [survivor, deliver = receiver](const auto& request, const auto& respond) {
      if (request.from != survivor || protocol::request_in<ledger::Submit>(request.payload))
        deliver(request, respond);
    };
  }
  universe.wires.rejoin(survivor);
  const auto sign = [](BytesView order) { return os::sign(order, sim::authority().private_key); };
  const ledger::RebuildResult result =
      user.run(ledger::rebuild_ledger(user.host(), {"operator/desk", sign}, {survivor + ":1"}));
  EXPECT_TRUE(result.was_needed);
  EXPECT_EQ(result.source.address(), survivor + ":1");
}

TEST_F(Membership, ALedgerThatIsOutrankedConfirmsNothingToWhoeverKnowsThat) {
  universe.run_for(kSettle);
  sim::Process server(universe, "elsewhere");
  ledger::Client client(server.host(), [] { return std::vector<os::Address>{"a:1"}; });
  ASSERT_TRUE(server.run(client.read({})).confirmed());
  ledger::Keepers elder = client.keepers();
  elder.mutable_lineage()->set_origin(elder.lineage().origin() + 2);
  elder.set_age_ms(24h / 1ms);
  elder.set_in_use(true);
  client.learn(elder);
  EXPECT_FALSE(server.run(os::attempt(client.read({}))));
}

}  // namespace
}  // namespace tickrec::gateway::testing
