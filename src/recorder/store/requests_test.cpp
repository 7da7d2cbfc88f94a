#include "base/limits.hpp"
#include "protocol/fetcher.hpp"
#include "protocol/hold_secret.hpp"
#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

struct Requests : OneRecorder {
  sim::Process alice{universe, "a", protocol::Role::kRoom, "alice"};
  sim::Process bob{universe, "b", protocol::Role::kRoom, "bob"};
  sim::Process engineer{universe, "e", protocol::Role::kEngineer};
  Room room = new_room("alice");
  Keep hold = keep_of(room, play(room, 10));
  Bytes secret = protocol::give_fresh_id(*hold.mutable_hold(), alice.host().random);

  // Ends `hold`, with the session and salt of `proof`.
  protocol::Append withdrawal_with(const Keep& proof) const {
    protocol::Append withdrawal = release_of(hold);
    withdrawal.mutable_tombstones(0)->set_hold(hold.hold().id());
    withdrawal.set_session(proof.hold().session().id());
    withdrawal.set_salt(proof.hold().mark().salt());
    withdrawal.set_hold_secret(secret);
    return withdrawal;
  }
};

TEST_F(Requests, ARoomTouchesOnlyItsOwnSessions) {
  ASSERT_EQ(keep(machine, hold), Keep::Reply::HELD);
  protocol::ListPieces list;
  list.set_session(room.info.id());
  for (sim::Process* caller : {&bob, &alice}) {
    const auto expected = caller == &bob ? std::optional(Cause::kDenied) : std::nullopt;
    EXPECT_EQ(refusal(machine, store_of(room, {}), caller), expected);
    EXPECT_EQ(refusal(machine, hold, caller), expected);
    EXPECT_EQ(refusal(machine, list, caller), expected);
    EXPECT_EQ(refusal(machine, withdrawal_with(hold), caller), expected);
  }
}

TEST_F(Requests, OnlyItsMakerWithdrawsAHoldEvenAmongRoomsThatShareAToken) {
  sim::Process sibling{universe, "s", protocol::Role::kRoom, "alice"};
  ASSERT_EQ(keep(machine, hold), Keep::Reply::HELD);
  protocol::Append withdrawal = withdrawal_with(hold);
  for (const Bytes& guess : {Bytes(), hold.hold().id()}) {
    withdrawal.set_hold_secret(guess);
    for (sim::Process* caller : {&sibling, &engineer})
      EXPECT_EQ(refusal(machine, withdrawal, caller), Cause::kDenied);
  }
  EXPECT_TRUE(has(machine, hold));
  EXPECT_EQ(refusal(machine, withdrawal_with(hold), &alice), std::nullopt);
  EXPECT_FALSE(has(machine, hold));
}

TEST_F(Requests, ANewMarkIsFetchedAheadOfManyOldOnes) {
  ASSERT_EQ(keep(machine, hold), Keep::Reply::HELD);
  const std::vector ids{ObjectId(hold.hold().pieces(0).objects(0))};
  const auto fetcher_of = [&](std::chrono::milliseconds age) {
    return protocol::Fetcher(engineer.host(), {machine.address()},
                             protocol::deference_of_mark(age));
  };
  protocol::Fetcher old = fetcher_of(std::chrono::minutes(1));
  protocol::Fetcher fresh = fetcher_of({});
  constexpr int kOld = 200;
  os::Group<int, std::vector<format::Object>> fetches(engineer.host().loop);
  for (int i = 0; i < kOld; ++i) fetches.add(i, old.fetch_all(ids));
  engineer.run(fetches.next());  // The rest are now in line.
  fetches.add(kOld, fresh.fetch_all(ids));
  int ahead = 0;
  while (engineer.run(fetches.next())->key != kOld) ++ahead;
  EXPECT_LT(ahead, kOld / 4);
}

TEST_F(Requests, ARoomCannotJoinOrWithdrawAnothersMarkEvenWhereItIsUnknown) {
  Keep intruder = keep_of(new_room("bob"), {});
  intruder.mutable_hold()->mutable_mark()->set_id(hold.hold().mark().id());
  intruder.mutable_hold()->mutable_mark()->set_salt(hold.hold().mark().salt());
  EXPECT_EQ(refusal(machine, intruder, &bob), Cause::kDenied);
  for (const Keep& proof : {hold, intruder, Keep()}) {
    EXPECT_EQ(refusal(machine, withdrawal_with(proof), &bob), Cause::kDenied);
  }
  EXPECT_EQ(keep(machine, hold), Keep::Reply::HELD);
  EXPECT_EQ(refusal(machine, intruder, &engineer), Cause::kInvalid);
}

TEST_F(Requests, ARoomListsNoMarksAndAnEngineerRewritesNoSession) {
  EXPECT_EQ(refusal(machine, protocol::ListHolds(), &alice), Cause::kDenied);
  EXPECT_EQ(refusal(machine, store_of(room, {}), &engineer), Cause::kDenied);
  EXPECT_EQ(refusal(machine, hold, &engineer), std::nullopt);
}

TEST_F(Requests, NobodyReleasesTheClustersOwnFacts) {
  hold.mutable_hold()->mutable_mark()->set_id(MarkId().bytes());
  EXPECT_EQ(refusal(machine, hold), Cause::kInvalid);
  EXPECT_EQ(refusal(machine, release_of(hold)), Cause::kInvalid);
}

TEST_F(Requests, OnlyServersRepairReleaseOrStoreFacts) {
  hold.set_repair(true);
  protocol::Append cluster_fact;
  cluster_fact.add_facts()->set_mark(MarkId().bytes());
  for (sim::Process* caller : {&alice, &engineer}) {
    EXPECT_EQ(refusal(machine, hold, caller), Cause::kDenied);
    EXPECT_EQ(refusal(machine, release_of(hold), caller), Cause::kDenied);
    EXPECT_EQ(refusal(machine, cluster_fact, caller), Cause::kDenied);
    EXPECT_EQ(refusal(machine, protocol::CopyHolds(), caller), Cause::kDenied);
    EXPECT_EQ(refusal(machine, protocol::DropSpares(), caller), Cause::kDenied);
  }
}

TEST_F(Requests, AnOlderGatewayCanNeitherEditNorRelease) {
  ASSERT_EQ(keep(machine, hold), Keep::Reply::HELD);
  protocol::Append release = release_of(hold);
  release.clear_purged();
  EXPECT_EQ(refusal(machine, release), Cause::kRefused);
  protocol::Append edit;
  edit.add_facts()->set_mark(hold.hold().mark().id());
  EXPECT_EQ(refusal(machine, edit), Cause::kRefused);
  EXPECT_TRUE(has(machine, hold));
}

TEST_F(Requests, AMalformedOneIsRefusedAndLeavesNothingBehind) {
  const std::function<void(Keep&)> spoilers[] = {
      [](Keep& k) { k.mutable_hold()->set_id("short"); },
      [](Keep& k) { k.mutable_hold()->clear_session(); },
      [](Keep& k) { k.mutable_hold()->mutable_mark()->clear_session(); },
      [](Keep& k) { k.mutable_hold()->mutable_mark()->set_note(Bytes(5000, 'n')); },
      [](Keep& k) { k.mutable_hold()->mutable_pieces(2)->clear_objects(); },
      [](Keep& k) { k.mutable_hold()->mutable_pieces(2)->add_objects("short"); },
      [](Keep& k) { k.mutable_hold()->mutable_pieces(2)->set_kind(static_cast<Piece::Kind>(99)); },
      [](Keep& k) { k.mutable_hold()->mutable_pieces(2)->mutable_steps()->set_first(9999); },
      [](Keep& k) { k.add_objects(Bytes(limits::kObjectBytes + 1, 'o')); },
  };
  for (const auto& spoil : spoilers) {
    Keep spoiled = hold;
    spoil(spoiled);
    EXPECT_EQ(refusal(machine, spoiled), Cause::kInvalid);
  }
  EXPECT_EQ(machine.usage().held_bytes(), 0U);
}

}  // namespace
}  // namespace tickrec::recorder::testing
