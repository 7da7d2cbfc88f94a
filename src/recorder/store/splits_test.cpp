#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

// A mark on four machines, of which the first also has its split points.
struct Splits : ::testing::Test, World {
  Splits() {
    for (int count = 0; count < 4; ++count)
      EXPECT_EQ(keep(add_machine(), window), Keep::Reply::HELD);
    splits.mutable_hold()->set_id(client.host().random.id<HoldId>().bytes());
    splits.mutable_hold()->set_purpose(format::Hold::SPLITS);
    splits.mutable_hold()->clear_pieces();
    *splits.mutable_hold()->add_pieces() = piece(Piece::SHORTCUT, 100, 100, 10'000);
    EXPECT_EQ(keep(machines()[0], splits), Keep::Reply::HELD);
  }

  int holds_on(const Machine& machine) {
    protocol::ListHolds question;
    question.set_mark(window.hold().mark().id());
    return ask(machine, question).holds_size();
  }

  Keep window = new_keep();
  Keep splits = window;
};

TEST_F(Splits, OutliveARestartAndAreReportedToNobody) {
  machines()[0].restart();
  universe.run_for(10s);
  EXPECT_EQ(holds_on(machines()[0]), 2);
  EXPECT_EQ(view_of(machines()[0]).holds.size(), 1U);
}

TEST_F(Splits, GoWhenTheirMarkMovesAway) {
  protocol::DropSpares order;
  order.set_mark(window.hold().mark().id());
  order.add_holds(window.hold().id());
  for (int keeper = 1; keeper < 4; ++keeper) *order.add_keepers() = machines()[keeper].info();
  ask(machines()[0], order);
  universe.run_for(3s);
  EXPECT_EQ(holds_on(machines()[0]), 0);
}

TEST_F(Splits, AreNotListedUntilAllTheirBytesHaveCome) {
  EXPECT_EQ(ask(machines()[1], splits).answer(), Keep::Reply::MISSING);
  EXPECT_EQ(holds_on(machines()[1]), 1);
}

TEST_F(Splits, GoWithAPurge) {
  ask(machines()[0], release_of(window));
  EXPECT_EQ(holds_on(machines()[0]), 0);
}

}  // namespace
}  // namespace tickrec::recorder::testing
