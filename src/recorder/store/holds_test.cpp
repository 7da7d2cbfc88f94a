#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

using Holding = OneRecorder;

TEST_F(Holding, AHoldOfWhatWasStreamedTakesOneCall) {
  Room room = new_room();
  const std::vector<Piece> pieces = play(room, 30);
  store(machine, room, pieces);
  const Keep request = keep_of(room, pieces);
  const Keep::Reply reply = ask(machine, request);
  EXPECT_EQ(reply.answer(), Keep::Reply::HELD);
  EXPECT_EQ(reply.recorder().machine(), "m0");
  EXPECT_TRUE(has(machine, request));
}

// By this thread's processor time, and as a ratio, so that neither speed nor load matters.
TEST_F(Holding, AListingUnpacksEachPieceOnce) {
  Room room = new_room();
  std::vector<Piece> pieces = room.pieces;
  for (uint64_t step = 0; step < 500; ++step) pieces.push_back(piece(Piece::LOG, step, step, 20));
  const auto cost_of_listing = [&] {
    std::clock_t least = std::numeric_limits<std::clock_t>::max();
    for (int turn = 0; turn < 10; ++turn) {
      const std::clock_t start = std::clock();
      EXPECT_EQ(pieces_on(machine, room.info.id()).size(), pieces.size());
      least = std::min(least, std::clock() - start);
    }
    return least;
  };
  ASSERT_EQ(keep(machine, keep_of(room, pieces)), Keep::Reply::HELD);
  const std::clock_t with_one = cost_of_listing();
  for (int more = 0; more < 99; ++more)
    ASSERT_EQ(keep(machine, keep_of(room, pieces)), Keep::Reply::HELD);
  const std::clock_t with_a_hundred = cost_of_listing();
  RecordProperty("ratio", static_cast<int>(with_a_hundred / with_one));
  EXPECT_LT(with_a_hundred, 10 * with_one);
}

TEST_F(Holding, AListOfHoldsCanWaitForTheShortcut) {
  const Keep window = held_on(machine);
  protocol::ListHolds question;
  question.set_mark(window.hold().mark().id());
  question.set_shortcut_wait_ms(900);
  EXPECT_EQ(ask(machine, question).holds_size(), 1);

  os::Group<int, protocol::ListHolds::Reply> waiting(client.host().loop);
  waiting.add(0, protocol::call(client.host(), machine.address(), question, 1min));
  universe.run_for(300ms);
  Keep shortcut = window;
  shortcut.mutable_hold()->set_id(client.host().random.id<HoldId>().bytes());
  shortcut.mutable_hold()->set_purpose(format::Hold::SHORTCUT);
  ASSERT_EQ(keep(machine, shortcut), Keep::Reply::HELD);
  auto listed = client.run(waiting.next(client.host().loop.now() + 100ms));
  ASSERT_TRUE(listed);
  EXPECT_EQ(listed->outcome->holds_size(), 2);
}

TEST_F(Holding, AShortcutIsNamedWhileItArrivesButIsNoHold) {
  const Keep window = held_on(machine);
  protocol::ListHolds question;
  question.set_mark(window.hold().mark().id());
  question.set_shortcut_wait_ms(900);
  question.set_arriving_will_do(true);
  os::Group<int, protocol::ListHolds::Reply> waiting(client.host().loop);
  waiting.add(0, protocol::call(client.host(), machine.address(), question, 1min));
  universe.run_for(300ms);

  Keep shortcut = window;
  format::Hold& hold = *shortcut.mutable_hold();
  hold.set_id(client.host().random.id<HoldId>().bytes());
  hold.set_purpose(format::Hold::SHORTCUT);
  hold.clear_pieces();
  *hold.add_pieces() = piece(Piece::SHORTCUT, 5, 5, 10'000, 4);
  ASSERT_EQ(ask(machine, shortcut).answer(), Keep::Reply::MISSING);
  auto listed = client.run(waiting.next(client.host().loop.now() + 100ms));
  ASSERT_TRUE(listed);
  EXPECT_EQ(listed->outcome->holds_size(), 1);
  EXPECT_EQ(listed->outcome->arriving().SerializeAsString(), hold.pieces(0).SerializeAsString());
}

TEST_F(Holding, SplitPointsThatAreArrivingAreListedOnlyForThoseWhoAsk) {
  const Keep window = held_on(machine);
  protocol::ListHolds question;
  question.set_mark(window.hold().mark().id());
  question.set_shortcut_wait_ms(900);
  question.set_wait_for_splits(true);
  os::Group<bool, protocol::ListHolds::Reply> waiting(client.host().loop);
  for (const bool asks : {false, true}) {
    question.set_arriving_splits_will_do(asks);
    waiting.add(asks, protocol::call(client.host(), machine.address(), question, 1min));
  }
  universe.run_for(300ms);

  Keep points = window;
  format::Hold& hold = *points.mutable_hold();
  hold.set_id(client.host().random.id<HoldId>().bytes());
  hold.set_purpose(format::Hold::SPLITS);
  hold.clear_pieces();
  *hold.add_pieces() = piece(Piece::SHORTCUT, 5, 5, 10'000, 4);
  ASSERT_EQ(ask(machine, points).answer(), Keep::Reply::MISSING);
  auto early = client.run(waiting.next(client.host().loop.now() + 100ms));
  ASSERT_TRUE(early && early->key);
  EXPECT_EQ(early->outcome->holds_size(), 2);
  EXPECT_EQ(client.run(waiting.next())->outcome->holds_size(), 1);
}

TEST_F(Holding, OfAllReservationsOnlyTheShortcutIsNamed) {
  using format::Hold;
  const Keep window = held_on(machine);
  const auto reserve = [&](Hold::Purpose purpose) {
    Keep request = window;
    Hold& hold = *request.mutable_hold();
    hold.set_id(client.host().random.id<HoldId>().bytes());
    hold.set_purpose(purpose);
    hold.clear_pieces();
    *hold.add_pieces() = piece(Piece::SHORTCUT, 5, 5, 10'000, 4);
    EXPECT_EQ(ask(machine, request).answer(), Keep::Reply::MISSING);
    return hold.pieces(0);
  };
  for (const auto purpose :
       {Hold::WINDOW, Hold::WIDENED, Hold::AFTERMATH, Hold::LEAD_UP, Hold::CLIENTS}) {
    reserve(purpose);
    EXPECT_FALSE(holds_on(machine, window).has_arriving()) << purpose;
  }

  // The first list must leave the reservation whole for the second.
  const Piece shortcut = reserve(Hold::SHORTCUT);
  for (int list = 0; list < 2; ++list) {
    const protocol::ListHolds::Reply listed = holds_on(machine, window);
    EXPECT_EQ(listed.arriving().SerializeAsString(), shortcut.SerializeAsString());
    EXPECT_EQ(listed.holds_size(), 1);
    EXPECT_EQ(listed.damaged_size(), 0);
  }
}

TEST_F(Holding, NamesExactlyWhatItLacks) {
  Room room = new_room();
  std::vector<Piece> pieces = play(room, 30);
  const Keep request = keep_of(room, pieces);
  const Piece tail = pieces.back();
  pieces.pop_back();
  store(machine, room, pieces);
  const Keep::Reply reply = ask(machine, request);
  EXPECT_EQ(reply.answer(), Keep::Reply::MISSING);
  EXPECT_THAT(reply.missing(), ::testing::ElementsAre(tail.objects(0)));
}

TEST_F(Holding, WhatIsHeldSurvivesAPowerLossAtThatInstant) {
  std::vector<Keep> held;
  for (int i = 0; i < 20; ++i) {
    Room room = new_room();
    const std::vector<Piece> pieces = play(room, 30);
    store(machine, room, pieces);
    held.push_back(keep_of(room, pieces));
    ASSERT_EQ(keep(machine, held.back()), Keep::Reply::HELD);
    machine.lose_power();
  }
  for (const Keep& request : held) EXPECT_TRUE(has(machine, request));
}

TEST_F(Holding, AReservationCountsInTheShareIsReportedToNoOneAndExpires) {
  const Keep request = new_keep(1 * kMB);
  const Keep::Reply reply = ask(machine, request);
  EXPECT_EQ(reply.answer(), Keep::Reply::MISSING);
  EXPECT_GT(reply.held_bytes(), 1 * kMB);
  universe.run_for(5s);
  EXPECT_TRUE(view_of(machine).holds.empty());
  EXPECT_EQ(holds_on(machine, request).holds_size() + holds_on(machine, request).damaged_size(), 0);
  universe.run_for(1min);
  EXPECT_EQ(machine.usage().held_bytes(), 0U);
}

TEST_F(Holding, AReservationIsSafeFromEviction) {
  Room room = new_room();
  std::vector<Piece> pieces = play(room, 30);
  store(machine, room, pieces, true);
  const Piece tail = pieces.emplace_back(piece(Piece::LOG, 900, 910, 100));
  Keep request = keep_of(room, pieces);
  ASSERT_EQ(ask(machine, request).answer(), Keep::Reply::MISSING);
  flood(machine, 20 * kMB);
  request.add_objects(content_of(tail));
  EXPECT_EQ(ask(machine, request).answer(), Keep::Reply::HELD);
}

TEST_F(Holding, AHoldNeverTimesOut) {
  const Keep request = held_on(machine);
  universe.wires.isolate("m0");
  universe.run_for(2h);
  universe.wires.heal();
  flood(machine, 15 * kMB);
  EXPECT_TRUE(has(machine, request));
}

TEST_F(Holding, OverlappingMarksShareBytesUntilTheLastIsReleased) {
  Room room = new_room();
  const std::vector<Piece> pieces = play(room, 10, 1 * kMB);
  const Keep first = keep_of(room, pieces);
  const Keep second = keep_of(room, pieces);
  ASSERT_EQ(keep(machine, first), Keep::Reply::HELD);
  ASSERT_EQ(keep(machine, second), Keep::Reply::HELD);
  const uint64_t both = machine.usage().held_bytes();
  EXPECT_LT(both, 1'020'000U);

  protocol::WeighMarks weigh;
  weigh.add_marks(first.hold().mark().id());
  const uint64_t first_alone = ask(machine, weigh).bytes();
  weigh.add_marks(second.hold().mark().id());
  EXPECT_EQ(ask(machine, weigh).bytes(), both);

  ask(machine, release_of(first));
  EXPECT_EQ(machine.usage().held_bytes(), both - first_alone);
  EXPECT_TRUE(has(machine, second));
  ask(machine, release_of(second));
  EXPECT_EQ(machine.usage().held_bytes(), 0U);
  universe.run_for(1s);
  EXPECT_LT(machine.storage.used_bytes(), 100'000U);
}

TEST_F(Holding, AFullShareRefusesUntilAMarkIsReleased) {
  std::vector<Keep> held;
  held.reserve(4);
  for (int i = 0; i < 4; ++i) held.push_back(held_on(machine, 1'150'000));
  const Keep refused = new_keep(1'150'000);
  const Keep::Reply reply = ask(machine, refused);
  EXPECT_EQ(reply.answer(), Keep::Reply::SHARE_FULL);
  EXPECT_EQ(reply.share_bytes(), 5 * kMB);
  EXPECT_EQ(reply.held_bytes(), machine.usage().held_bytes());
  EXPECT_LE(reply.held_bytes(), 5 * kMB);
  EXPECT_EQ(keep(machine, held[0]), Keep::Reply::HELD);
  ask(machine, release_of(held[0]));
  EXPECT_EQ(keep(machine, refused), Keep::Reply::HELD);
}

TEST_F(Holding, TheLastOfTheShareIsKeptForShortcuts) {
  held_on(machine, 4'700'000);
  for (const auto purpose : {format::Hold::WINDOW, format::Hold::CLIENTS, format::Hold::SHORTCUT}) {
    Keep request = new_keep(200'000);
    request.mutable_hold()->mutable_session()->set_world_bytes(kMB);
    request.mutable_hold()->set_purpose(purpose);
    EXPECT_EQ(keep(machine, request),
              purpose == format::Hold::SHORTCUT ? Keep::Reply::HELD : Keep::Reply::SHARE_FULL);
  }
  EXPECT_LE(machine.usage().held_bytes(), 5 * kMB);
}

TEST_F(Holding, TheRoomForShortcutsFollowsAWorldThatHasGrown) {
  held_on(machine, 4'700'000);
  Keep request = new_keep(200'000);
  request.mutable_hold()->mutable_session()->set_world_bytes(1000);
  EXPECT_EQ(keep(machine, request), Keep::Reply::SHARE_FULL);
}

TEST_F(Holding, APieceThatUnderstatesItsSizeCannotPassTheShare) {
  Keep request = new_keep(6 * kMB);
  for (Piece& piece : *request.mutable_hold()->mutable_pieces()) piece.set_bytes(1);
  EXPECT_EQ(keep(machine, request), Keep::Reply::SHARE_FULL);
  EXPECT_FALSE(has(machine, request));
  EXPECT_LE(machine.usage().held_bytes(), 5 * kMB);
}

TEST_F(Holding, RepairMayExceedTheShareButThatCopyAcknowledgesNothing) {
  const Keep first = held_on(machine, 4'500'000);
  Keep request = new_keep(1 * kMB);
  request.set_repair(true);
  ASSERT_EQ(keep(machine, request), Keep::Reply::HELD);
  request.set_repair(false);
  EXPECT_EQ(keep(machine, request), Keep::Reply::SHARE_FULL);
  machine.restart();
  EXPECT_EQ(keep(machine, request), Keep::Reply::SHARE_FULL);
  EXPECT_TRUE(has(machine, request));

  Keep too_much = new_keep(3 * kMB);  // It would leave too little for live sessions.
  too_much.set_repair(true);
  EXPECT_EQ(keep(machine, too_much), Keep::Reply::SHARE_FULL);
  ask(machine, release_of(first));
  EXPECT_EQ(keep(machine, request), Keep::Reply::HELD);
}

TEST_F(Holding, RepairThatTakesAllThatItMayLeavesALiveSessionItsHistory) {
  const auto repair = [&](size_t bytes) {
    Keep request = new_keep(bytes);
    request.set_repair(true);
    return keep(machine, request) == Keep::Reply::HELD;
  };
  for (const size_t bytes : {1'000'000, 100'000, 10'000}) {
    for (int copies = 0; repair(bytes); ++copies) ASSERT_LT(copies, 10);
  }
  EXPECT_GT(machine.usage().held_bytes(), 8 * kMB);
  Room live = new_room();
  const std::vector<Piece> history = play(live, 60, 400'000);
  store(machine, live, history);
  flood(machine, 2 * kMB);
  EXPECT_TRUE(serves(machine, history));
  EXPECT_LE(machine.usage().used_bytes(), 10 * kMB);
}

TEST_F(Holding, ATombstoneWinsOverAHoldThatComesLaterEvenAfterAPowerLoss) {
  const Keep request = new_keep();
  ask(machine, release_of(request));
  machine.lose_power();
  flood(machine, 15 * kMB);
  machine.lose_power();
  EXPECT_EQ(keep(machine, request), Keep::Reply::ENDED);
  EXPECT_EQ(machine.usage().held_bytes(), 0U);
}

TEST_F(Holding, WithdrawingOneHoldLeavesTheMarksOthers) {
  const Keep withdrawn = held_on(machine);
  Keep other = withdrawn;
  other.mutable_hold()->set_id(Bytes(HoldId::kSize, 'x'));
  ASSERT_EQ(keep(machine, other), Keep::Reply::HELD);
  protocol::Append withdrawal = release_of(withdrawn);
  withdrawal.mutable_tombstones(0)->set_hold(withdrawn.hold().id());
  ask(machine, withdrawal);
  machine.lose_power();
  EXPECT_EQ(keep(machine, withdrawn), Keep::Reply::ENDED);
  EXPECT_FALSE(has(machine, withdrawn));
  EXPECT_TRUE(has(machine, other));
}

TEST_F(Holding, AHoldCannotBeChanged) {
  Keep request = held_on(machine);
  request.mutable_hold()->mutable_pieces()->RemoveLast();
  EXPECT_EQ(refusal(machine, request), Cause::kInvalid);
}

}  // namespace
}  // namespace tickrec::recorder::testing
