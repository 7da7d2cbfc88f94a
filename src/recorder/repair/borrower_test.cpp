#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

struct Borrowing : ::testing::Test, World {
  Borrowing() {
    for (const Machine* lender : {&first, &second}) store(*lender, room, pieces);
    universe.run_for(2s);
  }

  Machine& first = add_machine();
  Machine& second = add_machine();
  Machine& newcomer = add_machine();
  Room room = new_room();
  std::vector<Piece> pieces = play(room, 30, kMB);
};

TEST_F(Borrowing, AHoldIsCompletedFromTheOthersThoughOneIsCutOff) {
  universe.wires.isolate(first.options.machine);
  Keep request = keep_of(room, pieces);
  request.set_borrow(true);
  EXPECT_EQ(ask(newcomer, request).answer(), Keep::Reply::MISSING);
  universe.run_for(300ms);
  EXPECT_EQ(ask(newcomer, request).answer(), Keep::Reply::HELD);
  newcomer.lose_power();
  EXPECT_TRUE(has(newcomer, request));
}

TEST_F(Borrowing, AStreamIsCompletedOnlyIfItAsks) {
  protocol::Store request = store_of(room, pieces);
  for (const bool borrow : {false, true}) {
    request.set_borrow(borrow);
    ask(newcomer, request);
    universe.run_for(300ms);
    EXPECT_EQ(ask(newcomer, request).missing().empty(), borrow);
  }
  EXPECT_TRUE(serves(newcomer, pieces));
}

TEST_F(Borrowing, TheRoomCanSendWhatTheOthersLackOrWhenNoGatewayAnswers) {
  for (const bool gateway_is_up : {true, false}) {
    if (!gateway_is_up) universe.wires.isolate("gateway");
    Keep request = keep_of(room, play(room, 30, kMB));
    request.set_borrow(true);
    ask(newcomer, request);
    EXPECT_EQ(keep(newcomer, request), Keep::Reply::HELD);
    EXPECT_TRUE(serves(newcomer, request.hold().pieces()));
  }
}

TEST_F(Borrowing, ANewMarksHolderGetsTheStartThatTheRoomLeftElsewhere) {
  const std::vector<Piece> middle = play(room, 30);
  store(add_machine(), room, middle);
  const std::vector<Piece> window = play(room, 10);
  store(newcomer, room, window);
  Keep mark = keep_of(room, window);
  mark.mutable_hold()->mutable_mark()->set_step(room.next_step - 1);
  ASSERT_EQ(keep(newcomer, mark), Keep::Reply::HELD);
  universe.run_for(20s);
  EXPECT_TRUE(serves(newcomer, pieces));
  EXPECT_TRUE(serves(newcomer, middle));
}

}  // namespace
}  // namespace tickrec::recorder::testing
