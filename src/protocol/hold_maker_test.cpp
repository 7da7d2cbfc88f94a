#include "protocol/hold_maker.hpp"

#include <gmock/gmock.h>

#include <list>

#include "os/scope.hpp"
#include "sim/universe.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;
using Answer = HoldResult::Answer;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

// Answers Keep as a recorder does, with the faults that a test gives it.
struct ScriptedRecorder {
  ScriptedRecorder(sim::Universe& universe, const std::string& name, const std::string& machine,
                   const std::string& zone)
      : process(universe, name), server(process.host(), process.gatekeeper(), name + ":1") {
    info.set_address(name + ":1");
    info.set_machine(machine);
    info.set_zone(zone);
    server.on<Keep>(kAnyone, [this](Caller, Keep request) { return keep(std::move(request)); });
    server.on<Ping>(kAnyone, [this](const Caller&, const Ping&) {
      Ping::Reply reply;
      *reply.mutable_recorder() = info;
      return reply;
    });
    server.on<Append>(kAnyone, [this](const Caller&, const Append& request) {
      tombstones.push_back(request.tombstones(0));
      return Append::Reply();
    });
  }

  os::Task<Keep::Reply> keep(Keep request) {
    if (refusals-- > 0) fail(refusal, "{}", why);
    told_to_borrow = told_to_borrow || request.borrow();
    if (!request.objects().empty()) co_await os::sleep(process.host().loop, upload_time);
    for (const Bytes& content : request.objects()) received.insert(format::object_id(content));
    Keep::Reply reply;
    *reply.mutable_recorder() = info;
    reply.set_answer(answer);
    reply.set_held_bytes(held_bytes);
    reply.set_settling(settling);
    reply.set_share_bytes(share_bytes);
    if (answer != Keep::Reply::HELD) co_return reply;
    for (const Bytes& id : request.hold().pieces(0).objects()) {
      if (!received.contains(ObjectId(id))) reply.add_missing(id);
    }
    if (!reply.missing().empty()) reply.set_answer(Keep::Reply::MISSING);
    if (reply.missing().empty()) co_await os::sleep(process.host().loop, sync_time);
    co_return reply;
  }

  RecorderInfo info;
  Keep::Reply::Answer answer = Keep::Reply::HELD;
  uint64_t held_bytes = 900;
  uint64_t share_bytes = 1000;
  bool settling = false;
  int refusals = 0;  // Of the next calls.
  Cause refusal = Cause::kUnavailable;
  std::string why = "not now";
  os::Duration sync_time = 1ms;
  os::Duration upload_time{};
  bool told_to_borrow = false;
  std::multiset<ObjectId> received;
  std::vector<format::Tombstone> tombstones;
  sim::Process process;
  Server server;
};

class HoldMaker : public testing::Test {
 protected:
  HoldMaker() {
    order.hold.set_id(universe.random().id<HoldId>().bytes());
    order.hold.mutable_mark()->set_id(universe.random().id<MarkId>().bytes());
    add_piece(1);
  }

  void add_piece(size_t least_object_bytes) {
    format::Piece& piece = *order.hold.add_pieces();
    for (int i = 0; i < 100; ++i) {
      const format::Object object(fmt::format("object {:{}}", i, least_object_bytes));
      objects[object.id()] = object.content();
      piece.add_objects(object.id().bytes());
      piece.set_bytes(piece.bytes() + 10'000);  // Several messages' worth in all.
    }
  }

  ScriptedRecorder& add(const std::string& name, const std::string& zone = "",
                        const std::string& machine = "") {
    ScriptedRecorder& recorder =
        recorders.emplace_back(universe, name, machine.empty() ? name : machine, zone);
    order.candidates.push_back(recorder.info);
    return recorder;
  }

  os::Task<std::vector<Bytes>> read(std::vector<ObjectId> ids) {
    std::vector<Bytes> contents;
    contents.reserve(ids.size());
    for (const ObjectId& id : ids) contents.push_back(objects[id]);
    co_return contents;
  }

  HoldResult make() { return maker.run(make_hold(object_sender, order)); }

  static std::vector<std::string> machines(const HoldResult& result) {
    std::vector<std::string> names;
    names.reserve(result.holders.size());
    for (const RecorderInfo& holder : result.holders) names.push_back(holder.machine());
    return names;
  }

  sim::Universe universe;
  std::list<ScriptedRecorder> recorders;
  sim::Process maker{universe, "maker"};
  std::map<ObjectId, Bytes> objects;
  ObjectSender object_sender{maker.host(), std::bind_front(&HoldMaker::read, this)};
  HoldOrder order;
};

TEST_F(HoldMaker, AsksNoMoreRecordersThanItNeeds) {
  for (const char* name : {"a", "b", "c", "d"}) add(name);
  const HoldResult result = make();
  EXPECT_TRUE(result.held());
  EXPECT_THAT(result.asked, UnorderedElementsAre("a:1", "b:1", "c:1"));
  EXPECT_DOUBLE_EQ(result.share_used, 0.9);
}

TEST_F(HoldMaker, CountsProgressOnlyForTheCopiesThatAreOnTheirWay) {
  for (const char* name : {"a", "b"}) add(name);
  add("c").process.pause();
  order.hold.clear_pieces();
  add_piece(10'000);
  double most = 0;
  order.on_progress = [&](double part) { most = std::max(most, part); };
  EXPECT_FALSE(make().held());
  EXPECT_GT(most, 0.1);
  EXPECT_LE(most, 2.0 / 3);
}

TEST_F(HoldMaker, CountsAMachineOnceEvenIfTheListDoesNotNameIt) {
  add("a1", "", "a");
  add("a2", "", "a");
  add("b");
  for (RecorderInfo& candidate : order.candidates) candidate.clear_machine();
  EXPECT_EQ(make().answer, Answer::kUnreachable);
  add("c");
  EXPECT_TRUE(make().held());
}

TEST_F(HoldMaker, ReplacesFrozenAndSlowRecordersAndSaysWhich) {
  add("a");
  add("frozen").process.pause();
  add("slow").sync_time = 30s;
  add("b");
  add("c");
  std::vector<os::Address> troubled;
  order.on_trouble = [&](const os::Address& address) { troubled.push_back(address); };
  order.timeout = 1s;
  EXPECT_THAT(machines(make()), UnorderedElementsAre("a", "b", "c"));
  EXPECT_THAT(troubled, UnorderedElementsAre("frozen:1", "slow:1"));
}

TEST_F(HoldMaker, WaitsForRecordersThatAreAllBusy) {
  for (const char* name : {"a", "b", "c", "d"}) add(name).sync_time = 1s;
  EXPECT_EQ(make().asked.size(), 3);
}

TEST_F(HoldMaker, WaitsForTwoBusyRecordersThoughTheThirdIsQuick) {
  add("quick");
  for (const char* name : {"a", "b", "c"}) add(name).sync_time = 1s;
  EXPECT_EQ(make().asked.size(), 3);
}

TEST_F(HoldMaker, BearsASilenceForLongerWhileTheOthersAreLateTooButNotForEver) {
  for (const char* name : {"a", "b"}) add(name).sync_time = 400ms;
  add("frozen").process.pause();
  add("c");
  const os::Time began = universe.now();
  os::Duration borne{};
  order.on_trouble = [&](const os::Address&) { borne = universe.now() - began; };
  EXPECT_THAT(machines(make()), UnorderedElementsAre("a", "b", "c"));
  EXPECT_GT(borne, 400ms);
  EXPECT_LT(borne, 700ms);
}

TEST_F(HoldMaker, BringsInNobodyWhenItsOwnLinkIsCongested) {
  for (const char* name : {"a", "b", "c", "d"}) add(name);
  for (const auto& [id, content] : objects) order.attached.push_back(content);
  universe.wires.usual_delay = 120ms;
  EXPECT_EQ(make().asked.size(), 3);
}

TEST_F(HoldMaker, CountsALateAnswerWhenThereIsNobodyElse) {
  add("a");
  add("b");
  add("slow").sync_time = 2s;
  EXPECT_TRUE(make().held());
}

TEST_F(HoldMaker, SpansEveryZoneWithinReach) {
  add("east1", "east");
  add("east2", "east");
  add("west1", "west");
  add("north1", "north");
  EXPECT_THAT(machines(make()), UnorderedElementsAre("east1", "west1", "north1"));
  universe.wires.isolate("north1");
  EXPECT_THAT(machines(make()), UnorderedElementsAre("east1", "west1", "east2"));
}

TEST_F(HoldMaker, NeverSettlesForOneZoneOfTwo) {
  for (const char* name : {"east1", "east2", "east3"}) add(name, "east");
  order.zones = {"east", "west"};
  EXPECT_EQ(make().answer, Answer::kUnreachable);
  order.zones = {};
  EXPECT_EQ(make().answer, Answer::kUnreachable) << "nobody has said that east is the only one";
  order.zones = {"east"};
  EXPECT_TRUE(make().held());
}

TEST_F(HoldMaker, NamesTheZoneWhenOnlyOneHasRoom) {
  for (const char* name : {"a", "b", "c"}) add(name, "east");
  add("d", "west").answer = Keep::Reply::SHARE_FULL;
  EXPECT_THAT(make().problem, HasSubstr("only 'east' had room"));
}

TEST_F(HoldMaker, FindsASecondZoneAmongBareAddresses) {
  for (const char* name : {"east1", "east2", "east3"}) add(name, "east");
  for (const char* name : {"west1", "west2"}) add(name, "west");
  for (RecorderInfo& candidate : order.candidates) {
    candidate.clear_machine();
    candidate.clear_zone();
  }
  EXPECT_THAT(machines(make()), UnorderedElementsAre("east1", "east2", "east3", "west1"));
}

TEST_F(HoldMaker, FindsARecorderThatHasChangedItsZoneSinceItWasListed) {
  for (const char* name : {"east1", "east2", "east3", "east4"}) add(name, "east");
  add("moved", "east").info.set_zone("west");
  order.zones = {"east", "west"};
  order.more = [](std::vector<RecorderInfo>) -> os::Task<Place::Reply> {
    co_return Place::Reply();
  };
  EXPECT_THAT(machines(make()), UnorderedElementsAre("east1", "east2", "east3", "moved"));
}

TEST_F(HoldMaker, PassesOverFullRecordersAndAsksForMore) {
  add("a");
  add("b");
  add("full").answer = Keep::Reply::SHARE_FULL;
  const HoldResult refused = make();
  EXPECT_EQ(refused.answer, Answer::kShareFull);
  EXPECT_THAT(refused.problem, HasSubstr("900 B of their 1.0 kB"));
  EXPECT_THAT(refused.problem, HasSubstr("tickrec release"));

  const RecorderInfo spare = add("c").info;
  order.candidates.pop_back();
  const auto just = [](RecorderInfo info) -> os::Task<Place::Reply> {
    Place::Reply placed;
    *placed.add_recorders() = std::move(info);
    co_return placed;
  };
  order.more = [&](const std::vector<RecorderInfo>&) { return just(spare); };
  EXPECT_THAT(machines(make()), UnorderedElementsAre("a", "b", "c"));
}

TEST_F(HoldMaker, DoesNotSayFullWhenRecordersAreDown) {
  add("a");
  add("full").answer = Keep::Reply::SHARE_FULL;
  add("down").process.pause();
  EXPECT_EQ(make().answer, Answer::kUnreachable);
}

TEST_F(HoldMaker, DoesNotSayFullWhileRepairIsFillingRecordersThatHaveMuchRoom) {
  add("a");
  add("full").answer = Keep::Reply::SHARE_FULL;
  ScriptedRecorder& emptied = add("emptied");
  emptied.settling = true;
  EXPECT_EQ(make().answer, Answer::kShareFull);
  emptied.held_bytes = 100;
  EXPECT_EQ(make().answer, Answer::kUnreachable);
  emptied.settling = false;
  EXPECT_EQ(make().answer, Answer::kShareFull);
}

// The shares are 72% full in all.
struct TwoNewDisksOfEight : HoldMaker {
  TwoNewDisksOfEight() {
    for (const char* name : {"a", "b", "c", "d", "e", "f"}) {
      add(name).answer = Keep::Reply::SHARE_FULL;
      recorders.back().held_bytes = 960;
    }
    for (const char* name : {"g", "h"}) add(name).held_bytes = 0;
    order.renew = [](HoldOrder&) -> os::Task<> { co_return; };
  }
  os::Task<> make_room_after(os::Duration time) {
    co_await os::sleep(maker.host().loop, time);
    recorders.front().answer = Keep::Reply::HELD;
  }
};

TEST_F(TwoNewDisksOfEight, APressWaitsForLateGatewaysToMoveMarks) {
  os::Scope gateway(maker.host().loop);
  gateway.spawn(make_room_after(6s));
  EXPECT_THAT(machines(make()), UnorderedElementsAre("a", "g", "h"));
}

TEST_F(TwoNewDisksOfEight, IfNoneMovesItIsToldInTimeThatTheSharesAreOnlyUneven) {
  const os::Time began = universe.now();
  const HoldResult result = make();
  EXPECT_LT(universe.now() - began, 10s);
  EXPECT_TRUE(result.only_uneven);
  EXPECT_THAT(result.problem, testing::Not(HasSubstr("full")));
}

TEST_F(HoldMaker, SaysFullAtOnceIfTheRoomThatIsLeftCouldNeverHoldThreeCopies) {
  for (const char* name : {"a", "b"}) add(name).answer = Keep::Reply::SHARE_FULL;
  for (const char* name : {"large", "larger"}) {
    add(name).share_bytes = 100'000;
    recorders.back().held_bytes = 1800;
  }
  const HoldResult result = make();
  EXPECT_EQ(result.answer, Answer::kShareFull);
  EXPECT_FALSE(result.only_uneven);
}

TEST_F(HoldMaker, AHoldPastItsOwnLimitDoesNotWaitForRepairAndIsToldWhy) {
  add("a");
  add("full").answer = Keep::Reply::SHARE_FULL;
  ScriptedRecorder& emptied = add("emptied");
  emptied.settling = true;
  emptied.held_bytes = 400;
  EXPECT_EQ(make().answer, Answer::kUnreachable);
  order.up_to_percent = 65;
  const HoldResult result = make();
  EXPECT_EQ(result.answer, Answer::kShareFull);
  EXPECT_TRUE(result.only_past_limit);
  emptied.held_bytes = 100;
  const os::Time began = universe.now();
  EXPECT_TRUE(make().only_past_limit);
  EXPECT_LT(universe.now() - began, 100ms);
}

TEST_F(HoldMaker, AHoldPastItsOwnLimitDoesNotWaitForASilentRecorder) {
  add("a");
  add("b");
  add("mute").process.pause();
  add("full").answer = Keep::Reply::SHARE_FULL;
  order.up_to_percent = 65;
  const os::Time began = universe.now();
  EXPECT_EQ(make().answer, Answer::kShareFull);
  EXPECT_LT(universe.now() - began, 500ms);
}

TEST_F(HoldMaker, AHoldPastItsOwnLimitIsToldOfFullSharesOnlyIfNobodyHasRoom) {
  ScriptedRecorder& roomy = add("a");
  for (const char* name : {"b", "c"}) add(name).answer = Keep::Reply::SHARE_FULL;
  order.up_to_percent = 85;
  roomy.held_bytes = 610;  // 80% in all, which a gateway may just have seen as 79.
  EXPECT_TRUE(make().only_past_limit);
  roomy.held_bytes = 900;
  EXPECT_FALSE(make().only_past_limit);
}

TEST_F(HoldMaker, CountsTheShareOfAHoldersMachineThatItHadNoReasonToAsk) {
  add("a");
  add("full").answer = Keep::Reply::SHARE_FULL;
  ScriptedRecorder& filled = add("filled", "", "shared");
  add("empty", "", "shared").held_bytes = 0;
  filled.settling = true;
  EXPECT_EQ(make().answer, Answer::kUnreachable);
  filled.settling = false;
  EXPECT_EQ(make().answer, Answer::kShareFull);
}

TEST_F(HoldMaker, DoesNotSayFullWhileARecorderWithRoomRestarts) {
  for (const char* name : {"a", "b", "restarting"}) add(name);
  add("full").answer = Keep::Reply::SHARE_FULL;
  std::next(recorders.begin(), 2)->refusals = 2;
  EXPECT_THAT(machines(make()), UnorderedElementsAre("a", "b", "restarting"));
}

TEST_F(HoldMaker, NorToAnyOfManyPressesThatWaitTogether) {
  for (const char* name : {"a", "b"}) add(name);
  add("full").answer = Keep::Reply::SHARE_FULL;
  const os::Address restarting = add("restarting").info.address();
  const auto listener = universe.wires.receivers.extract(restarting);
  os::Group<int, HoldResult> presses(maker.host().loop);
  for (int i = 0; i < 100; ++i) presses.add(i, make_hold(object_sender, order));
  universe.run_for(1s);
  universe.wires.receivers[restarting] = listener.mapped();
  int held = 0;
  while (auto press = maker.run(presses.next())) held += press->outcome->held() ? 1 : 0;
  EXPECT_EQ(held, 100);
}

TEST_F(HoldMaker, ABusyRecorderIsAskedAgainOnlyAsTheBudgetAllows) {
  for (const char* name : {"a", "b"}) add(name);
  add("full").answer = Keep::Reply::SHARE_FULL;
  ScriptedRecorder& busy = add("busy");
  busy.refusals = 1000;
  busy.why = "too busy with others";
  maker.host().timings.retries_per_second = maker.host().timings.retries_per_answer = 0.0001;
  while (maker.host().budget.take_hedge()) continue;
  EXPECT_FALSE(make().held());
  EXPECT_EQ(busy.refusals, 999);
}

TEST_F(HoldMaker, WaitsForARecorderThatIsDownWhileTheSharesHaveRoom) {
  ScriptedRecorder& a = add("a");
  ScriptedRecorder& b = add("b");
  ScriptedRecorder& down = add("down");
  add("full").answer = Keep::Reply::SHARE_FULL;
  down.refusals = 1000;
  EXPECT_EQ(make().answer, Answer::kShareFull);
  a.held_bytes = b.held_bytes = 100;
  EXPECT_EQ(make().answer, Answer::kUnreachable);
  int rounds = 0;
  order.renew = [&](HoldOrder&) -> os::Task<> {
    if (++rounds == 5) down.refusals = 0;
    co_return;
  };
  EXPECT_THAT(machines(make()), UnorderedElementsAre("a", "b", "down"));
}

TEST_F(HoldMaker, DoesNotWaitForTheOldAddressOfARecorderThatIsFull) {
  for (const char* name : {"a", "b"}) add(name).held_bytes = 100;
  add("old").refusals = 1000;
  order.candidates.back().set_id("the same");
  ScriptedRecorder& moved = add("new");
  moved.answer = Keep::Reply::SHARE_FULL;
  EXPECT_EQ(make().answer, Answer::kUnreachable);
  moved.info.set_id("the same");
  EXPECT_EQ(make().answer, Answer::kShareFull);
}

TEST_F(HoldMaker, DoesNotWaitForTheOldAddressOfARecorderOnAHoldersMachine) {
  for (const char* name : {"a", "b"}) add(name).held_bytes = 100;
  add("full").answer = Keep::Reply::SHARE_FULL;
  add("old").refusals = 1000;
  order.candidates.back().set_id("the same");
  add("new", "", "a");
  EXPECT_EQ(make().answer, Answer::kUnreachable);
  order.candidates.back().set_id("the same");
  EXPECT_EQ(make().answer, Answer::kShareFull);
}

TEST_F(HoldMaker, AsksAFourthEarlyIfTheBudgetAllowsAndCallsThatNoTrouble) {
  for (const char* name : {"a", "b"}) add(name);
  add("slow").sync_time = 400ms;
  add("c");
  order.hedge_after = 150ms;
  order.on_trouble = [](const os::Address& address) { ADD_FAILURE() << address; };
  EXPECT_THAT(machines(make()), UnorderedElementsAre("a", "b", "c"));
  maker.host().timings.retries_per_second = maker.host().timings.retries_per_answer = 0.0001;
  while (maker.host().budget.take_hedge()) {
  }
  EXPECT_THAT(machines(make()), UnorderedElementsAre("a", "b", "slow"));
}

TEST_F(HoldMaker, AsksAFourthNoLaterForALastRecorderThatSaysItLags) {
  for (const char* name : {"a", "b"}) add(name);
  ScriptedRecorder& slow = add("slow");
  slow.sync_time = 600ms;
  slow.server.describe_with([](os::Condition& condition) { condition.lag = 200ms; });
  add("c");
  order.hedge_after = 150ms;
  EXPECT_THAT(machines(make()), UnorderedElementsAre("a", "b", "c"));
}

TEST_F(HoldMaker, AsksOneMoreForEachLateRecorderOnlyIfThatCostsTheMakerNothing) {
  add("a");
  for (const char* name : {"slow", "slower"}) add(name).sync_time = 900ms;
  for (const char* name : {"b", "c"}) add(name);
  order.hedge_after = 150ms;
  EXPECT_THAT(machines(make()), UnorderedElementsAre("a", "slow", "slower"));
  order.hedges_early = true;
  EXPECT_THAT(machines(make()), UnorderedElementsAre("a", "b", "c"));
}

TEST_F(HoldMaker, GivesAReplacementTimeForItsBytesBeforeItAsksYetAnother) {
  for (const char* name : {"a", "b"}) add(name);
  add("down").refusals = 1000;
  add("spare").sync_time = 350ms;
  add("c");
  order.hedge_after = 150ms;
  EXPECT_THAT(make().asked, UnorderedElementsAre("a:1", "b:1", "down:1", "spare:1"));
}

TEST_F(HoldMaker, AfterALongWaitAsksOnlyTheEarlierHoldersOfARelease) {
  for (const char* name : {"a", "b"}) add(name);
  add("slow").sync_time = 600ms;
  const os::Time began = maker.host().loop.now();
  EXPECT_TRUE(make().held());
  EXPECT_LT(maker.host().loop.now() - began, 700ms);
}

TEST_F(HoldMaker, BelievesThatATokenIsBadOnlyIfSeveralSaySoAndNoneAcceptsIt) {
  const auto deny = [](ScriptedRecorder& recorder) {
    recorder.refusals = 1000;
    recorder.refusal = Cause::kDenied;
  };
  deny(add("wrong clock"));
  EXPECT_EQ(make().answer, Answer::kUnreachable);
  deny(add("b"));
  EXPECT_EQ(make().answer, Answer::kDenied);
  add("c");
  EXPECT_EQ(make().answer, Answer::kUnreachable);
}

TEST_F(HoldMaker, AHoldThatIsTriedOnceGetsTheTimeThatItsBytesNeed) {
  for (const char* name : {"a", "b", "c"}) add(name).upload_time = 3s;
  order.timeout = 2s;
  EXPECT_EQ(maker.run(hold_or_withdraw(object_sender, order)).answer, Answer::kHeld);
}

TEST_F(HoldMaker, NamesTheObjectsThatAreGone) {
  for (const char* name : {"a", "b", "c"}) add(name);
  const ObjectId lost = objects.begin()->first;
  objects.erase(lost);
  const HoldResult result = make();
  EXPECT_EQ(result.answer, Answer::kObjectsGone);
  EXPECT_THAT(result.gone, UnorderedElementsAre(lost));
}

TEST_F(HoldMaker, StopsAtATombstone) {
  add("a").answer = Keep::Reply::ENDED;
  for (const char* name : {"b", "c", "d"}) add(name);
  EXPECT_EQ(make().answer, Answer::kEnded);
}

TEST_F(HoldMaker, HoldsMadeTogetherSendEachObjectOnce) {
  for (const char* name : {"a", "b", "c"}) add(name);
  const auto make_many = [](ObjectSender& through, HoldOrder each) -> os::Task<int> {
    os::Group<int, HoldResult> holds(through.host().loop);
    for (int i = 0; i < 20; ++i) holds.add(i, make_hold(through, each));
    int held = 0;
    while (auto finished = co_await holds.next()) held += finished->outcome->held() ? 1 : 0;
    co_return held;
  };
  EXPECT_EQ(maker.run(make_many(object_sender, order)), 20);
  for (const ScriptedRecorder& recorder : recorders) EXPECT_EQ(recorder.received.size(), 100);
}

TEST_F(HoldMaker, TellsARecorderToBorrowOnlyIfTheOrderAllowsItAndTheUploadIsSlow) {
  format::Piece& piece = *order.hold.mutable_pieces(0);
  piece.Clear();
  for (int i = 0; i < 50; ++i) {
    const format::Object object(universe.random().bytes(100'000));
    objects[object.id()] = object.content();
    piece.add_objects(object.id().bytes());
    piece.set_bytes(piece.bytes() + object.size());
  }
  order.copies = 1;
  for (const auto& [allowed, slow] : {std::pair(true, false), {false, true}, {true, true}}) {
    order.candidates.clear();
    order.borrow = allowed;
    ScriptedRecorder& recorder = add(fmt::format("r{}", recorders.size()));
    recorder.upload_time = slow ? 100ms : 0ms;
    EXPECT_TRUE(make().held());
    EXPECT_EQ(recorder.told_to_borrow, allowed && slow);
  }
}

TEST_F(HoldMaker, AShortcutDoesNotWaitForTheBasesOfReplacements) {
  Keep shortcut;
  *shortcut.mutable_hold() = order.hold;
  Keep base;
  base.set_borrow(true);
  format::Piece& piece = *base.mutable_hold()->add_pieces();
  for (int i = 0; i < 100; ++i) {
    const format::Object object(universe.random().bytes(100'000));
    objects[object.id()] = object.content();
    piece.add_objects(object.id().bytes());
    piece.set_bytes(piece.bytes() + object.size());
  }
  os::Group<int, Keep::Reply> bases(maker.host().loop);
  for (const char* name : {"new1", "new2"}) {
    add(name).upload_time = 50ms;
    bases.add(0, object_sender.deliver(recorders.back().info.address(), base, Urgency::kHistory));
  }
  universe.run_for(100ms);
  add("holder");
  maker.run(object_sender.deliver("holder:1", shortcut, Urgency::kShortcut));
  EXPECT_LT(recorders.front().received.size(), 50);
}

TEST_F(HoldMaker, AWithdrawalNamesItsHoldAndReturnsWhoDidNotHear) {
  const ScriptedRecorder& told = add("a");
  add("down").process.pause();
  EXPECT_THAT(maker.run(withdraw_hold(maker.host(), order.hold, "secret", {"a:1", "down:1"})),
              UnorderedElementsAre("down:1"));
  ASSERT_EQ(told.tombstones.size(), 1);
  EXPECT_EQ(told.tombstones[0].hold(), order.hold.id());
}

}  // namespace
}  // namespace tickrec::protocol
