#include "gateway/index/index.hpp"

#include <gmock/gmock.h>

#include "gateway/fake_fleet.hpp"
#include "gateway/query/summaries.hpp"

namespace tickrec::gateway {
namespace {

using namespace testing;
using protocol::MarkSummary;

struct IndexTest : ::testing::Test, FakeFleet {
  IndexTest() { add_recorders(5); }

  void tombstone(size_t recorder, const format::Hold& hold, bool whole_mark) {
    format::Tombstone& tombstone = *recorders[recorder].next.add_tombstones();
    tombstone.set_mark(hold.mark().id());
    if (!whole_mark) tombstone.set_hold(hold.id());
    recorders[recorder].next.add_dropped_holds(hold.id());
    report(recorder);
  }
  void purge_in_ledger(const format::Hold& hold) {
    format::Tombstone purge;
    purge.set_mark(hold.mark().id());
    index.hear_ends({}, {purge});
  }
};

TEST_F(IndexTest, ALargeFleetIsAskedToReportLessOftenAndIsGivenTheTime) {
  EXPECT_EQ(report(0).heartbeat_ms(), 1000);
  add_recorders(700);
  recorders[0].next.set_heartbeat_ms(report(0).heartbeat_ms());
  EXPECT_EQ(report(0).heartbeat_ms(), 4000);
  recorders[0].silent = recorders[1].silent = true;
  pass(kSilence + 1s);
  EXPECT_EQ(index.fleet().silent(), 1);  // The one that did not agree to it.
  pass(1s);
  EXPECT_EQ(index.fleet().silent(), 1);
  pass(1s);
  EXPECT_EQ(index.fleet().silent(), 2);

  // Nor are the rest asked for more when many fall silent, since overload may be why.
  for (size_t i = 2; i < 600; ++i) recorders[i].silent = true;
  pass(2 * kSilence);
  EXPECT_EQ(report(600).heartbeat_ms(), 4000);
}

TEST_F(IndexTest, AMarkIsShortThenUnreachableThenHeldAgain) {
  const Mark& mark = mark_of(new_mark({0, 1, 2}));
  EXPECT_EQ(mark.state, MarkSummary::HELD);
  recorders[0].silent = true;
  pass(kSilence);
  EXPECT_EQ(mark.state, MarkSummary::SHORT);
  recorders[1].silent = recorders[2].silent = true;
  pass(2 * kForget);
  EXPECT_EQ(mark.state, MarkSummary::UNREACHABLE);
  for (FakeRecorder& recorder : recorders) recorder.silent = false;
  pass(1s);
  EXPECT_EQ(mark.state, MarkSummary::HELD);
  EXPECT_EQ(index.marks().count(MarkSummary::UNREACHABLE), 0);
}

TEST_F(IndexTest, AFollowUpThatIsBeingMadeDoesNotTurnItsMarkShort) {
  const format::Hold window = old_mark({0, 1, 2});
  const format::Hold aftermath = put(follow_up(random, window, format::Hold::AFTERMATH), {0, 1});
  pass(kLongestMaking - 1s);
  EXPECT_EQ(mark_of(window).state, MarkSummary::HELD);
  pass(1s);
  EXPECT_EQ(mark_of(window).state, MarkSummary::SHORT);
  put(aftermath, {3});
  EXPECT_EQ(mark_of(window).state, MarkSummary::HELD);
}

TEST_F(IndexTest, ANewFollowUpThatLosesACopyIsShortAtOnce) {
  const format::Hold whole = old_mark({0, 1, 2});
  put(follow_up(random, whole, format::Hold::AFTERMATH), {0, 1, 3});
  const format::Hold partial = new_mark({0, 1, 2});
  put(follow_up(random, partial, format::Hold::AFTERMATH), {0, 4});
  recorders[3].silent = true;
  recorders[4].restart();
  pass(kSilence);
  EXPECT_EQ(mark_of(whole).state, MarkSummary::SHORT);
  EXPECT_EQ(mark_of(partial).state, MarkSummary::SHORT);
}

TEST_F(IndexTest, ItsOwnStallIsNotTheRecordersSilence) {
  recorders[0].silent = true;
  universe.run_for(3 * kGrace);
  index.check_presence();
  EXPECT_EQ(index.fleet().silent(), 0);
  pass(kSilence);
  EXPECT_EQ(index.fleet().silent(), 1);
}

TEST_F(IndexTest, ARecorderThatIsStillListingIsGivenLonger) {
  const Recorder& recorder = *index.fleet().find(RecorderId(recorders[0].info.id()));
  recorders[0].restart();
  for (auto listing = 1s; listing <= kLongestListing; ++listing) {
    recorders[0].next.set_more(true);
    pass(1s);
    EXPECT_EQ(recorder.presence, listing < kLongestListing ? Presence::kSilent : Presence::kGone);
  }
}

TEST_F(IndexTest, ALargeRecorderThatIsStillListingIsGivenLongerStill) {
  const Recorder& recorder = *index.fleet().find(RecorderId(recorders[0].info.id()));
  recorders[0].usage.set_held_bytes(110'000'000'000);
  recorders[0].restart();
  const auto longest = kLongestListing + 100s;
  for (auto listing = 1s; listing <= longest; ++listing) {
    recorders[0].next.set_more(true);
    pass(1s);
    ASSERT_EQ(recorder.presence, listing < longest ? Presence::kSilent : Presence::kGone);
  }
}

TEST_F(IndexTest, OnlyWholeCopiesOnDistinctMachinesCount) {
  recorders[1].info.set_machine("m0");
  const format::Hold hold = new_mark({0, 1, 2});
  recorders[3].add(hold).set_leaving(true);
  recorders[4].add(hold).set_damaged(true);
  report();
  EXPECT_EQ(mark_of(hold).state, MarkSummary::SHORT);
  EXPECT_EQ(mark_of(hold).window()->spread().machines(), 2);
  put(hold, {4});
  EXPECT_EQ(mark_of(hold).state, MarkSummary::HELD);
}

TEST_F(IndexTest, ACopyGoesOnlyOnceAWholeListingHasLeftItOut) {
  const format::Hold hold = new_mark({0, 1, 2});
  recorders[0].restart();
  recorders[0].next.set_more(true);
  EXPECT_FALSE(report(0).caught_up());
  EXPECT_EQ(mark_of(hold).window()->copies.size(), 3);
  EXPECT_TRUE(report(0).caught_up());
  EXPECT_EQ(mark_of(hold).window()->copies.size(), 2);
}

TEST_F(IndexTest, AMarkIsLostOnlyWhileEveryRecorderIsHeard) {
  const Mark& mark = mark_of(new_mark({0, 1, 2}));
  recorders[4].silent = true;
  for (const size_t holder : {0, 1, 2}) recorders[holder].restart();
  pass(kSilence);
  EXPECT_EQ(mark.state, MarkSummary::UNREACHABLE);
  recorders[4].silent = false;
  pass(1s);
  EXPECT_EQ(mark.state, MarkSummary::LOST);
}

TEST_F(IndexTest, ARepeatedInventoryIsIgnoredAndAMissedOneStartsOver) {
  const format::Hold hold = fake_hold(random, fake_session(random));
  recorders[0].add(hold);
  const protocol::Inventory adding = recorders[0].take_inventory();
  index.hear(adding, true);
  recorders[0].next.add_dropped_holds(hold.id());
  report(0);
  EXPECT_FALSE(index.hear(adding, true).start_over());
  EXPECT_TRUE(mark_of(hold).holders().empty());

  recorders[0].take_inventory();
  EXPECT_TRUE(report(0).start_over());
}

TEST_F(IndexTest, AnOldDiskIsToldOfTheReleaseThatItMissed) {
  const format::Hold hold = new_mark({0, 1, 2});
  for (const size_t holder : {0, 1, 2}) tombstone(holder, hold, true);
  purge_in_ledger(hold);
  recorders[0].restart();
  recorders[0].add(hold);
  ASSERT_EQ(report(0).tombstones_size(), 1);
  EXPECT_EQ(mark_of(hold).state, MarkSummary::RELEASED);
  EXPECT_EQ(report(0).tombstones_size(), 1);
  tombstone(0, hold, true);
  EXPECT_EQ(report(0).tombstones_size(), 0);
}

TEST_F(IndexTest, ARecorderThatHasMoreToSayIsToldOfFewReleasesAtATime) {
  for (int i = 0; i < 1000; ++i) purge_in_ledger(new_mark({0, 1, 2}));
  recorders[0].next.set_more(true);
  const protocol::Inventory::Reply reply = report(0);
  EXPECT_EQ(reply.tombstones_size(), 200);
  EXPECT_FALSE(reply.caught_up());
  EXPECT_EQ(report(0).tombstones_size(), 1000);
}

TEST_F(IndexTest, AWithdrawnAttemptIsNoMarkAndLeavesTheNextOneAlone) {
  const format::Hold first = new_mark({0, 1});
  tombstone(0, first, false);
  EXPECT_EQ(mark_of(first).state, std::nullopt);
  put(follow_up(random, first, format::Hold::WINDOW), {2, 3, 4});
  EXPECT_EQ(mark_of(first).state, MarkSummary::HELD);
  EXPECT_EQ(report(1).tombstones_size(), 1);
  EXPECT_EQ(report(2).tombstones_size(), 0);
}

TEST_F(IndexTest, ARecordersWordAlonePurgesNoCopyElsewhere) {
  const format::Hold hold = new_mark({0, 1, 2});
  tombstone(0, hold, true);
  EXPECT_EQ(report(1).tombstones_size(), 0);
  index.end_doubt(mark_of(hold).id);
  index.hear_ends({mark_of(hold).id}, {});
  EXPECT_EQ(mark_of(hold).state, MarkSummary::SHORT);
}

TEST_F(IndexTest, APressThatWasNeverSavedIsNotListedAsLost) {
  const Mark& mark = mark_of(new_mark({0, 1}));
  for (const size_t holder : {0, 1}) recorders[holder].restart();
  pass(1s);
  EXPECT_EQ(mark.state, std::nullopt);
}

TEST_F(IndexTest, ANewSnapshotTakesOutOnlyWhatItLacks) {
  const format::Hold hold = new_mark({0, 1, 2});
  const Mark& mark = mark_of(hold);
  edit(hold, "owner", "ana");
  index.hear_row(ledger::bin_key(mark.id), "");
  index.begin_snapshot();
  edit(hold, "status", "open");
  EXPECT_EQ(mark.state, MarkSummary::RELEASED);
  index.end_snapshot();
  EXPECT_EQ(mark.state, MarkSummary::HELD);
  EXPECT_EQ(mark.fact("owner"), "");
  EXPECT_EQ(mark.fact("status"), "open");
}

TEST_F(IndexTest, RevocationsAreSentUntilTheyHaveArrivedAndAgainAfterARestart) {
  index.hear_row(ledger::token_key("stolen"), "");
  const protocol::Inventory unanswered = recorders[1].take_inventory();
  for (int sent = 0; sent < 2; ++sent) {
    EXPECT_THAT(index.hear(unanswered, true).revoked_tokens(), ::testing::ElementsAre("stolen"));
  }
  EXPECT_EQ(report(1).revoked_tokens_size(), 0);
  recorders[1].restart();
  EXPECT_EQ(report(1).revoked_tokens_size(), 1);
}

TEST_F(IndexTest, ARecorderIsForgottenOnceAnotherHasItsAddress) {
  const Mark& mark = mark_of(new_mark({0, 1, 2}));
  recorders[0] = FakeRecorder(random, "m0");
  pass(kSilence);
  EXPECT_EQ(index.fleet().all().size(), 5);
  EXPECT_EQ(mark.window()->copies.size(), 2);
}

TEST_F(IndexTest, NeighboursTellAnEmptyIndexWhomItIsMissing) {
  Index empty(process.host().loop, 3);
  for (const size_t heard : {0, 1}) {
    const protocol::Inventory::Reply told = report(heard);
    recorders[heard].restart();
    *recorders[heard].next.mutable_neighbours() = told.neighbours();
    empty.hear(recorders[heard].take_inventory(), false);
  }
  EXPECT_GE(empty.fleet().silent(), 2);
}

// Once admitted it would name the clone to every new gateway, long after that was deleted.
TEST_F(IndexTest, ARecorderThatAwaitsAdmissionIsNotToldOfAClone) {
  recorders[0].next.set_fenced(true);
  report(0);
  protocol::Inventory inventory = recorders[1].take_inventory();
  inventory.set_fenced(true);
  inventory.mutable_usage()->set_awaits_admission(true);
  const protocol::Inventory::Reply told = index.hear(inventory, true);
  EXPECT_EQ(told.neighbours_size(), 3);
  for (const protocol::RecorderInfo& neighbour : told.neighbours())
    EXPECT_NE(neighbour.id(), recorders[0].info.id());
}

TEST_F(IndexTest, AWindowIsNewOnlyFromItsRecordersThirdReport) {
  Index fresh(process.host().loop, 3);
  FakeRecorder recorder(random, "late");
  for (const bool is_new : {false, false, true}) {
    const format::Hold window = fake_hold(random, fake_session(random));
    recorder.add(window);
    fresh.hear(recorder.take_inventory(), false);
    const MarkId mark(window.mark().id());
    EXPECT_EQ(fresh.marks().find(mark)->holds.at(0).seen_being_made, is_new);
    EXPECT_TRUE(fresh.marks().doubts().contains(mark));
  }
}

TEST_F(IndexTest, NeighboursSpanThreeMachinesBesidesAnyTwoThatAreWiped) {
  add_recorders(15);
  for (size_t i = 0; i < recorders.size(); ++i)
    recorders[i].info.set_machine(fmt::format("m{}", i / 2));
  report();
  for (size_t i = 0; i < recorders.size(); ++i) {
    const protocol::Inventory::Reply told = report(i);
    Spread spread;
    for (const protocol::RecorderInfo& neighbour : told.neighbours()) spread.add(neighbour);
    EXPECT_EQ(spread.machines(), 5);
  }
}

TEST_F(IndexTest, ASessionIsTheUnionOfItsParts) {
  const format::SessionInfo info = fake_session(random);
  recorders[0].add(info, {Step(0), Step(500)}, true);
  recorders[1].add(info, {Step(400), Step(900)}, true);
  report();
  const KnownSession& session = *index.sessions().find(SessionId(info.id()));
  EXPECT_TRUE(session.live());
  EXPECT_TRUE(session.kept().covers({Step(0), Step(900)}));

  recorders[0].silent = true;
  pass(kStreamIdle);
  EXPECT_FALSE(session.live());
  EXPECT_EQ(format::to_range(summarize(session).unreachable(0)), StepRange(Step(0), Step(399)));
}

TEST_F(IndexTest, StatusWarnsFromEightyPercent) {
  for (const uint64_t held : {799, 800}) {
    for (FakeRecorder& recorder : recorders) recorder.usage.set_held_bytes(held);
    report();
    EXPECT_EQ(summarize(index, universe.now()).warnings_size(), held == 800 ? 1 : 0);
  }
}

}  // namespace
}  // namespace tickrec::gateway
