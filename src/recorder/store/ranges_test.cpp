#include "format/hold_ranges.hpp"
#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

// Ten minutes of log, in runs of a second.
struct Ranges : OneRecorder {
  Ranges() {
    room.pieces.push_back(piece(Piece::BASE, 0, 0, 4000, 20));
    for (uint64_t first = 0; first < 600 * kSecond; first += kSecond)
      room.pieces.push_back(piece(Piece::LOG, first, first + kSecond - 1, 50));
  }

  Keep new_window() {
    Keep request = keep_of(room, room.pieces);
    *request.mutable_hold()->mutable_window() = format::to_steps(seconds(0, 600));
    return request;
  }
  static Keep by_ranges(Keep request, bool with_lists) {
    format::RangedHold ranged = format::with_ranges(request.hold());
    *request.mutable_hold() = std::move(ranged.hold);
    for (const format::Object& list : ranged.lists) {
      if (with_lists) request.add_lists(list.content());
    }
    return request;
  }
  static Bytes a_list_of(const Keep& request) { return by_ranges(request, true).lists(3); }

  Room room = new_room();
};

TEST_F(Ranges, AHoldIsTheSameWhicheverWayItComes) {
  const Keep first = new_window();
  const Keep second = new_window();
  ASSERT_EQ(keep(machine, first), Keep::Reply::HELD);
  EXPECT_EQ(ask(machine, by_ranges(first, false)).answer(), Keep::Reply::HELD);
  EXPECT_EQ(ask(machine, by_ranges(second, false)).answer(), Keep::Reply::HELD);
  EXPECT_EQ(keep(machine, second), Keep::Reply::HELD);
  machine.lose_power();
  EXPECT_TRUE(has(machine, first));
  EXPECT_TRUE(has(machine, second));
  EXPECT_EQ(pieces_on(machine, room.info.id()).size(), room.pieces.size());
}

TEST_F(Ranges, ASecondHoldTakesLittleOfTheShare) {
  const Keep first = new_window();
  const Keep second = new_window();
  ASSERT_EQ(keep(machine, first), Keep::Reply::HELD);
  const uint64_t before = machine.usage().held_bytes();
  ASSERT_EQ(keep(machine, second), Keep::Reply::HELD);
  EXPECT_LT(machine.usage().held_bytes() - before, second.ByteSizeLong() / 10);

  ask(machine, release_of(first));
  flood(machine, 20 * kMB);
  machine.restart();
  EXPECT_TRUE(has(machine, second));
  ask(machine, release_of(second));
  EXPECT_EQ(machine.usage().held_bytes(), 0U);
}

TEST_F(Ranges, NothingIsHeldWithoutItsLists) {
  const Keep request = new_window();
  store(machine, room, room.pieces);
  const Keep::Reply reply = ask(machine, by_ranges(request, false));
  EXPECT_EQ(reply.answer(), Keep::Reply::MISSING);
  EXPECT_TRUE(reply.lacks_lists());
  EXPECT_EQ(machine.usage().held_bytes(), 0U);
  EXPECT_EQ(ask(machine, by_ranges(request, true)).answer(), Keep::Reply::HELD);
  EXPECT_TRUE(has(machine, request));
}

TEST_F(Ranges, NorWithoutTheObjectsThatTheyName) {
  const Keep::Reply reply = ask(machine, by_ranges(new_window(), true));
  EXPECT_EQ(reply.answer(), Keep::Reply::MISSING);
  EXPECT_EQ(reply.missing_size(), 1 + 20 + 600);
}

TEST_F(Ranges, AListThatRotsIsWrittenAgainFromMemory) {
  const Keep request = new_window();
  ASSERT_EQ(keep(machine, request), Keep::Reply::HELD);
  ASSERT_EQ(machine.rot(a_list_of(request)), 1);
  protocol::Fetch fetch;
  fetch.add_ids(format::object_id(a_list_of(request)).bytes());
  ASSERT_EQ(ask(machine, fetch).objects(0), "");
  EXPECT_TRUE(eventually([&] { return machine.counter("mended_holds") == 1; }));
  machine.lose_power();
  EXPECT_TRUE(has(machine, request));
}

TEST_F(Ranges, ACopyThatHasLostAListByARestartIsNotListedAndCanBeRepaired) {
  Keep request = new_window();
  ASSERT_EQ(keep(machine, request), Keep::Reply::HELD);
  universe.run_for(1min);
  machine.crash();
  ASSERT_EQ(machine.rot(a_list_of(request)), 1);
  machine.start();
  EXPECT_EQ(holds_on(machine, request).holds_size(), 0);
  request.set_repair(true);
  ASSERT_EQ(keep(machine, request), Keep::Reply::HELD);
  machine.lose_power();
  EXPECT_TRUE(has(machine, request));
}

TEST_F(Ranges, AMalformedListIsRefusedAndLeavesNothingBehind) {
  Piece backwards = room.pieces.back();
  backwards.mutable_steps()->set_last(0);
  const Piece inner = by_ranges(new_window(), false).hold().pieces(1);
  ASSERT_EQ(inner.kind(), Piece::RANGE);
  for (const format::Object& list :
       {format::Object(""), format::Object("\x02"), format::Object("\x01\x05x"),
        format::pack_list(std::vector{backwards}), format::pack_list(std::vector{inner}),
        format::pack_list(std::vector{piece(Piece::RECIPE, 0, 0, 9)})}) {
    Keep request = keep_of(room, {format::pack(Piece::RANGE, {}, {list}).piece});
    request.add_lists(list.content());
    EXPECT_EQ(refusal(machine, request), Cause::kInvalid);
  }
  EXPECT_EQ(refusal(machine, store_of(room, {inner})), Cause::kInvalid);

  Keep huge = by_ranges(new_window(), true);
  const Piece repeated = huge.hold().pieces(3);
  for (int count = 0; count < 20'000; ++count) *huge.mutable_hold()->add_pieces() = repeated;
  EXPECT_EQ(refusal(machine, huge), Cause::kInvalid);
  EXPECT_EQ(machine.usage().held_bytes(), 0U);
}

}  // namespace
}  // namespace tickrec::recorder::testing
