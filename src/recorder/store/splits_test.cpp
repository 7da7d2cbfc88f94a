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

struct Stripe : Splits {
  Stripe() {
    stripe.mutable_hold()->set_id(client.host().random.id<HoldId>().bytes());
    stripe.mutable_hold()->set_purpose(format::Hold::STRIPE);
    EXPECT_EQ(keep(neighbour, stripe), Keep::Reply::HELD);
  }

  Machine& neighbour = add_machine();
  Keep stripe = splits;
};

TEST_F(Stripe, IsServedAfterARestartButMakesNoHolder) {
  neighbour.restart();
  universe.run_for(10s);
  EXPECT_TRUE(serves(neighbour, stripe.hold().pieces()));
  EXPECT_EQ(holds_on(neighbour), 0);
  EXPECT_TRUE(view_of(neighbour).holds.empty());
  protocol::ListPieces question;
  question.set_session(window.hold().session().id());
  question.mutable_steps()->set_last(1000);
  EXPECT_TRUE(ask(neighbour, question).pieces().empty());
}

TEST_F(Stripe, GoesWithAPurge) {
  ask(neighbour, release_of(window));
  EXPECT_FALSE(serves(neighbour, stripe.hold().pieces()));
}

TEST_F(Stripe, GivesWayToAMark) {
  const uint64_t share = ask(neighbour, stripe).share_bytes();
  const auto with_most_of_the_share = [&](Keep request) {
    request.mutable_hold()->set_id(client.host().random.id<HoldId>().bytes());
    for (int tenth = 0; tenth < 6; ++tenth)
      *request.mutable_hold()->add_pieces() = piece(Piece::SHORTCUT, 100, 100, share / 10);
    return request;
  };
  const Keep large = with_most_of_the_share(stripe);
  ASSERT_EQ(keep(neighbour, large), Keep::Reply::HELD);
  EXPECT_EQ(keep(neighbour, with_most_of_the_share(stripe)), Keep::Reply::SHARE_FULL);
  EXPECT_EQ(keep(neighbour, with_most_of_the_share(new_keep())), Keep::Reply::HELD);
  EXPECT_FALSE(serves(neighbour, large.hold().pieces()));
}

TEST_F(Splits, MayNameOnlyStripesThatTheirHolderKnows) {
  universe.run_for(10s);
  splits.mutable_hold()->clear_pieces();
  splits.mutable_hold()->add_stripes(machines()[2].info().address());
  EXPECT_EQ(keep(machines()[1], splits), Keep::Reply::HELD);
  splits.mutable_hold()->add_stripes("elsewhere:80");
  EXPECT_THROW(ask(machines()[3], splits), Error);
}

}  // namespace
}  // namespace tickrec::recorder::testing
