// Rule 38: a holder with a lease answers for its marks, and never for one that has been released.
#include "ledger/keepers.hpp"
#include "ledger/leases.hpp"
#include "simulation/without_gateways.hpp"

namespace tickrec::simulation {
namespace {

using protocol::ListHolds;

// With two arcs, each watch goes through a relay.
class Leases : public WithoutGateways, public testing::WithParamInterface<uint64_t> {
 protected:
  Leases() {
    start({.recorder_machines = 40, .ledger = {.watch_arcs = GetParam()}, .calendars_agree = true});
    const auto status = ask(studio->gateway_addresses[0], protocol::GetStatus());
    keepers.assign(status.keepers().begin(), status.keepers().end());
    std::ranges::stable_partition(
        addresses, [&](const os::Address& one) { return std::ranges::count(keepers, one) == 0; });
    settings.recorders.assign(addresses.begin() + 10, addresses.begin() + 14);
    mark = save(0);
    universe.run_for(5s);
  }

  ListHolds::Reply list_holds(const os::Address& holder) {
    ListHolds question;
    question.set_mark(mark.id.bytes());
    return ask(holder, question);
  }
  size_t vouching() {
    return std::ranges::count_if(mark.holders,
                                 [&](auto& one) { return list_holds(one).has_vouch(); });
  }
  os::Duration time_to_release() {
    const os::Time began = universe.now();
    release(mark.id);
    return universe.now() - began;
  }
  // From all the other servers, but not from each other or from the engineer.
  void cut_off(const std::vector<os::Address>& these) {
    std::vector<std::string> rest{gateway().machine};
    for (const os::Address& one : addresses) {
      if (std::ranges::count(these, one) == 0) rest.push_back(machine_of(one));
    }
    for (const os::Address& one : these) {
      for (const std::string& other : rest) {
        universe.wires.cut(machine_of(one), other);
        universe.wires.cut(other, machine_of(one));
      }
    }
  }
  os::Address leader() { return ask(keepers[0], ledger::FindLedger()).known().leader(); }
  LocateMark question() const {
    LocateMark request;
    request.set_mark(mark.id.hex());
    return request;
  }

  std::vector<os::Address> keepers;
  Saved mark;
  protocol::Gateways no_gateways{desk.host(), {}};
};
INSTANTIATE_TEST_SUITE_P(Arcs, Leases, testing::Values(ledger::Options().watch_arcs, 2));

TEST_P(Leases, NewAndOldMarksAreConfirmedWithNoCallToTheLedger) {
  gateway().process.reset();
  for (size_t first = 0; first < 30; ++first, universe.run_for(370ms)) {
    const Saved young = save(first);
    EXPECT_TRUE(locate(young.id.hex())->confirmed());
    EXPECT_TRUE(locate(mark.id.hex())->confirmed());
  }
  EXPECT_EQ(calls["tickrec.protocol.GetStanding"], 0U);
  EXPECT_LT(slowest, 50ms);
}

TEST_P(Leases, NorDoesABurstOfMarksOnTheSameHoldersNeedOne) {
  for (int press = 0; press < 30; ++press) EXPECT_TRUE(locate(save(0).id.hex())->confirmed());
  EXPECT_EQ(calls["tickrec.protocol.GetStanding"], 0U);
}

TEST_P(Leases, AReleaseIsQuickWhileAllAreWellAndAnUndoBringsTheVouchBack) {
  ASSERT_EQ(vouching(), 3U);
  EXPECT_LT(time_to_release(), 200ms);
  EXPECT_EQ(vouching(), 0U);
  EXPECT_THAT(refusal(mark.id.hex()), HasSubstr("released by desk"));
  protocol::RestoreMarks undo;
  undo.add_marks(mark.id.hex());
  ask(studio->gateway_addresses[0], undo);
  universe.run_for(2s);
  EXPECT_EQ(vouching(), 3U);
}

TEST_P(Leases, AReleaseWaitsOutAHolderThatIsCutOff) {
  cut_off({mark.holders[0]});
  ASSERT_EQ(vouching(), 3U);
  EXPECT_LT(time_to_release(), ledger::kLeaseWait + 1s);
  EXPECT_EQ(vouching(), 0U);
}

TEST_P(Leases, ANewLeaderWaitsOutTheOldOneAndItsHolders) {
  std::vector<os::Address> side = mark.holders;
  side.push_back(leader());
  cut_off(side);
  EXPECT_LT(time_to_release(), ledger::kLeaseWait + 1s);
  EXPECT_EQ(vouching(), 0U);
}

TEST_P(Leases, OtherChangesDoNotWaitBehindAReleaseThatIsHeldBack) {
  const Saved other = save(20);
  universe.run_for(2s);
  cut_off({mark.holders[0]});
  protocol::ReleaseMarks request;
  request.add_marks(mark.id.hex());
  ASSERT_FALSE(desk.run(
      os::attempt(protocol::call(desk.host(), studio->gateway_addresses[0], request, 100ms))));
  protocol::EditMark edit;
  edit.set_mark(other.id.hex());
  (*edit.mutable_facts())["owner"] = "someone";
  const os::Time began = universe.now();
  ask(studio->gateway_addresses[0], edit);
  EXPECT_LT(universe.now() - began, 200ms);
}

TEST_P(Leases, AHolderThatGetsAReleasedMarkLaterNeverVouchesForIt) {
  protocol::Keep keep;
  *keep.mutable_hold() = list_holds(mark.holders[0]).holds(0);
  protocol::Fetch fetch;
  *fetch.mutable_ids() = keep.hold().pieces(0).objects();
  *keep.mutable_objects() = ask(mark.holders[0], fetch).objects();
  release(mark.id);
  mark.holders = {addresses[20]};
  ASSERT_EQ(ask(addresses[20], keep).answer(), protocol::Keep::Reply::HELD);
  for (int turn = 0; turn < 100; ++turn, universe.run_for(20ms)) ASSERT_EQ(vouching(), 0U);
}

TEST_P(Leases, AHolderOnAnOldDiskNeverVouchesForAReleasedMark) {
  Node& holder = studio->node_at(mark.holders[0]);
  sim::Storage backup = universe.storage(holder.machine).copy();
  release(mark.id);
  holder.process.reset();
  universe.storage(holder.machine) = std::move(backup);
  studio->start(holder);
  for (int turn = 0; turn < 100; ++turn, universe.run_for(20ms)) ASSERT_EQ(vouching(), 0U);
}

// To the asker, a holder whose clocks have stood still is one that gives an old answer.
TEST_P(Leases, TheAskersCalendarShowsAHolderThatWasPaused) {
  const ListHolds::Reply before = list_holds(mark.holders[0]);
  ASSERT_TRUE(before.has_vouch());
  for (const os::Address& holder : mark.holders) studio->node_at(holder).process->pause();
  release(mark.id);
  for (const os::Address& holder : mark.holders) studio->node_at(holder).process->resume();
  universe.wires.meddle = [&](const sim::Wires::Request& call, Bytes& reply) {
    if (protocol::request_in<ListHolds>(call.payload))
      reply = protocol::detail::encode_reply(before);
  };
  EXPECT_THAT(refusal(mark.id.hex()), HasSubstr("released by desk"));
  desk.calendar_error = -1h;
  EXPECT_THAT(refusal(mark.id.hex()), HasSubstr("released by desk"));
}

TEST_P(Leases, AWideningOnOtherRecordersIsInEveryVouchOnceItIsAcknowledged) {
  protocol::Keep keep;
  format::Hold& hold = *keep.mutable_hold() = list_holds(mark.holders[0]).holds(0);
  hold.set_id(random().id<HoldId>().bytes());
  hold.set_purpose(format::Hold::WIDENED);
  hold.mutable_steps()->set_last(2000);
  keep.add_objects(random().bytes(100));
  *hold.mutable_pieces(0) =
      format::pack(format::Piece::LOG, {}, {format::Object(keep.objects(0))}).piece;
  protocol::NoteSaved saved;
  saved.set_mark(mark.id.bytes());
  saved.set_hold(hold.id());
  for (size_t place = 20; place < 23; ++place)
    saved.add_holders(ask(addresses[place], keep).recorder().id());
  cut_off({mark.holders[0]});
  ask(studio->gateway_addresses[0], saved);
  for (int turn = 0; turn < 50; ++turn, universe.run_for(50ms)) {
    for (const os::Address& holder : mark.holders) {
      const ListHolds::Reply reply = list_holds(holder);
      ASSERT_TRUE(!reply.has_vouch() || reply.vouch().windows_size() == 2);
    }
  }
  EXPECT_EQ(vouching(), 2U);
}

TEST_P(Leases, WithNoLeaseThePlayStartsAtOnceAndItsVerdictAwaitsTheLedger) {
  cut_off({mark.holders[0], mark.holders[1], mark.holders[2]});
  release(mark.id);
  const auto pause_keepers = [&](auto how) {
    for (const os::Address& keeper : keepers) (*studio->node_at(keeper).process.*how)();
  };
  pause_keepers(&sim::Process::pause);
  protocol::Directory directory(desk.host(), no_gateways, settings);
  const os::Time began = universe.now();
  const LocateMark::Reply found = desk.run(directory.find(question()));
  EXPECT_LT(universe.now() - began, 600ms);
  EXPECT_TRUE(found.provisional() && !found.confirmed());
  pause_keepers(&sim::Process::resume);
  auto confirmed = desk.run(os::attempt(directory.confirm(found)));
  ASSERT_FALSE(confirmed);
  EXPECT_THAT(confirmed.error().what(), HasSubstr("released by desk"));
}

TEST_P(Leases, NoKeeperHelpsOneOfAnOlderReleaseToLeadWhileLeasesLast) {
  sim::Process old(universe, "old");
  ledger::Canvass request;
  request.set_kind(ledger::Canvass::SOUND_OUT);
  // Any four may refuse for it to have no quorum. They hear no leader once the rest are gone.
  std::ranges::stable_partition(keepers, [gone = leader()](auto& one) { return one != gone; });
  for (size_t seat = 1; seat < keepers.size(); ++seat)
    studio->node_at(keepers[seat]).process.reset();
  universe.run_for(1s);
  *request.mutable_head() = ask(keepers[0], ledger::FindLedger()).head();
  const auto is_agreed = [&] {
    return old.run(protocol::call(old.host(), keepers[0], request, 1s)).agreed();
  };
  EXPECT_FALSE(is_agreed());
  request.set_lessor(1);
  EXPECT_TRUE(is_agreed());
  request.clear_lessor();
  universe.run_for(ledger::kLeaseWait);
  EXPECT_TRUE(is_agreed());
}

TEST_P(Leases, TheyComeBackAfterAnyServerIsLost) {
  for (size_t lost = 14; lost < 30; ++lost) studio->node_at(addresses[lost]).process.reset();
  studio->node_at(leader()).process.reset();
  universe.run_for(1min);
  for (int turn = 0; turn < 50; ++turn, universe.run_for(200ms)) ASSERT_EQ(vouching(), 3U);
}

using Relays = WithoutGateways;

TEST_F(Relays, KeepersHearOneWatchASecondFromEachArc) {
  constexpr uint64_t kArcs = 16;
  start({.recorder_machines = 200, .ledger = {.watch_arcs = kArcs}});
  calls.clear();
  universe.run_for(10s);
  // Each keeper also watches itself.
  EXPECT_LE(calls["tickrec.ledger.Watch"] + calls["tickrec.ledger.WatchMany"],
            11 * (kArcs + ledger::kMostKeepers));
}

}  // namespace
}  // namespace tickrec::simulation
