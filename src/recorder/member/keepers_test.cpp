// The ledger's agreement, on whole recorders.
#include "ledger/follower.hpp"
#include "recorder/member/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

struct Keepers : ::testing::Test, Cluster {};

TEST_F(Keepers, AreNineAndSpreadOverTheZonesSoThatOneZoneMayFail) {
  start(20, 3);
  universe.run_for(5s);
  ASSERT_TRUE(write_row());
  for (const char* zone : {"z0", "z1", "z2"})
    EXPECT_EQ(std::ranges::count(ledger.keepers().seats(), zone, &protocol::RecorderInfo::zone), 3);
  const std::string zone = leader().options.zone;
  for (Machine& machine : machines()) {
    if (machine.options.zone == zone) machine.crash();
  }
  EXPECT_TRUE(write_row());
  EXPECT_TRUE(has_keepers(9));
  expect_all_rows();
}

TEST_F(Keepers, SeveralRecordersOfOneMachineHaveOneSeat) {
  start(3);
  for (int i = 0; i < 4; ++i) {
    Machine& extra = add_stopped();
    extra.options.machine = "m0";
    extra.start();
  }
  universe.run_for(20s);
  EXPECT_TRUE(has_keepers(3, 0s));
}

TEST_F(Keepers, AFounderWhoseLogIsCutBackToItsFirstEntriesDoesNotLeadAlone) {
  start(3);
  Machine& founder = leader();
  ASSERT_TRUE(write_row());
  universe.run_for(2s);
  const Machine& other = machines()[founder.options.machine == "m0" ? 1 : 0];
  const Bytes early_row = ledger::member_key(RecorderId(other.info().id()));
  for (Machine& machine : machines()) machine.crash();
  ASSERT_GT(founder.rot(early_row), 0);
  founder.start();
  universe.run_for(5s);
  const auto found =
      client.run(protocol::call(client.host(), founder.address(), ledger::FindLedger(), 1s));
  EXPECT_EQ(found.known().leader(), "");
}

TEST_F(Keepers, ALeaderThatDiesFreezesOrIsCutOffDelaysAChangeByUnderTwoSeconds) {
  start(5);
  for (int round = 0; round < 30; ++round) {
    Machine& victim = leader();
    universe.run_for(universe.random().up_to(1s));
    if (round % 3 == 0) victim.crash();
    if (round % 3 == 1) victim.process().pause();
    if (round % 3 == 2) universe.wires.isolate(victim.options.machine);
    const os::Time failed = universe.now();
    ASSERT_TRUE(write_row());
    EXPECT_LT((universe.now() - failed) / 1ms, 2000);
    if (round % 3 == 0) victim.start();
    if (round % 3 == 1) victim.process().resume();
    universe.wires.heal();
    universe.run_for(3s);
  }
  expect_all_rows();
}

TEST_F(Keepers, AllCanBeReplacedOneByOneWithNoOperator) {
  options.recent_bytes = options.page_bytes = 2000;
  start(18);
  for (int i = 0; i < 200; ++i) ASSERT_TRUE(write_row(100));
  const ledger::Keepers first = ledger.keepers();
  for (const protocol::RecorderInfo& seat : first.seats()) {
    at(seat.address()).crash();
    ASSERT_TRUE(eventually([&] { return write_row() && has_keepers(9, 0s); }, 20s));
  }
  expect_all_rows();
}

TEST_F(Keepers, ADeadOneIsReplacedThoughTheOthersKeepStalling) {
  start(6);
  ASSERT_TRUE(has_keepers(5));
  Machine& dead = leader();
  dead.crash();
  for (size_t stall = 0; stall < 20; ++stall) {
    Machine& stalled = machines()[universe.random().below(machines().size())];
    if (&stalled == &dead) continue;
    stalled.process().pause();
    universe.run_for(1200ms);
    stalled.process().resume();
    universe.run_for(1s);
  }
  ASSERT_TRUE(write_row());
  EXPECT_EQ(std::ranges::count(ledger.keepers().seats(), dead.address(),
                               &protocol::RecorderInfo::address),
            0);
}

TEST_F(Keepers, OneThatIsDrainedGivesUpItsSeatAndThenItsRows) {
  start(4);
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(write_row(3000));
  Machine& leaving = leader();
  make(drain_of(leaving.info().id(), ledger::MemberRow::DRAINING));
  ASSERT_TRUE(has_keepers(3));
  EXPECT_FALSE(is_keeper(leaving));
  EXPECT_TRUE(eventually([&] { return leaving.storage.used_bytes() < 150'000; }));
  leaving.crash();
  expect_all_rows();
}

TEST_F(Keepers, OneWithASmallBudgetMakesWayBeforeTheLedgerOutgrowsIt) {
  add_stopped().options.budget_bytes = kMB;
  machines()[0].start();
  for (int i = 0; i < 2; ++i) add_stopped().start();
  ASSERT_TRUE(has_keepers(3));
  add_stopped().start();
  for (int i = 0; i < 200; ++i) {
    ASSERT_TRUE(write_row(2000)) << i;
    universe.run_for(500ms);
  }
  EXPECT_FALSE(is_keeper(machines()[0]));
}

TEST_F(Keepers, ThreeTakeNoChangeWhileOneIsDownAndSayWhich) {
  start(3);
  machines()[1].crash();
  universe.run_for(1min);
  EXPECT_THAT([&] { client.run(ledger.change("")); },
              ::testing::ThrowsMessage<Error>(::testing::HasSubstr("does not hear m1:7410")));
  protocol::ReadLedger question;
  question.set_stale_will_do(true);
  EXPECT_FALSE(client.run(ledger.read(question)).confirmed());
  held_on(machines()[0]);
  machines()[1].start();
  EXPECT_TRUE(write_row());
}

TEST_F(Keepers, TwoEmptyDisksStandInAndTakeTheirSeats) {
  start(3);
  ASSERT_TRUE(write_row());
  for (const int i : {0, 2}) {
    machines()[i].crash();
    machines()[i].storage = {};
  }
  for (const int i : {0, 2}) machines()[i].start();
  EXPECT_TRUE(has_keepers(3, 10s));
  expect_all_rows();
}

TEST_F(Keepers, ThreeEmptyDisksAndOneThatLagsAreNoQuorum) {
  start(5);
  machines()[3].crash();
  ASSERT_TRUE(write_row());
  for (const int i : {0, 1, 2, 4}) machines()[i].crash();
  for (const int i : {0, 1, 2}) machines()[i].storage = {};
  for (const int i : {3, 0, 1, 2}) machines()[i].start();
  universe.run_for(20s);
  EXPECT_FALSE(is_confirmed());
  machines()[4].start();
  expect_all_rows();
}

TEST_F(Keepers, TwoOldDisksAndOneThatLagsLoseNothing) {
  start(5);
  for (int round = 0; round < 10; ++round) {
    const auto machine = [&](int i) -> Machine& { return machines()[(round + i) % 5]; };
    const std::array backups{machine(0).storage.copy(), machine(1).storage.copy()};
    machine(2).crash();
    ASSERT_TRUE(write_row());
    for (const int i : {0, 1, 3, 4}) machine(i).crash();
    for (const int i : {0, 1}) machine(i).storage = backups.at(i).copy();
    for (const int i : {0, 1, 2}) machine(i).start();
    EXPECT_FALSE(is_confirmed());
    machine(3).lose_power();
    expect_all_rows();
    machine(4).start();
    ASSERT_TRUE(has_keepers(5));
  }
}

TEST_F(Keepers, IfAllAreRestoredFromBackupsThoseWhoFollowThemGoBackToo) {
  start(4);
  Machine& holder = non_keeper();
  const Keep request = held_on(holder);
  std::set<Bytes> keys;
  ledger::Follower follower(
      client.host(), ledger, {Bytes(ledger::kMarkRows)},
      {[&](BytesView key, auto) { keys.emplace(key); }, [&] { keys.clear(); }, [] {}});
  universe.run_for(5s);
  const std::array backups{keeper(0).storage.copy(), keeper(1).storage.copy(),
                           keeper(2).storage.copy()};
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(write_row());
  universe.run_for(1min);
  for (int seat = 0; seat < 3; ++seat) keeper(seat).crash();
  for (int seat = 0; seat < 3; ++seat) keeper(seat).storage = backups.at(seat).copy();
  for (int seat = 0; seat < 3; ++seat) keeper(seat).start();
  client.run(follower.confirm(10s));
  EXPECT_TRUE(keys.empty());
  ASSERT_TRUE(write_row());
  release(request);
  EXPECT_TRUE(eventually([&] { return holder.usage().held_bytes() == 0; }, 10s));
}

TEST_F(Keepers, AnOperatorCanGiveUpOneOfThreeButNotTwo) {
  start(4);
  ASSERT_TRUE(write_row());
  Machine& second = keeper(1);
  const std::vector<Bytes> ids{keeper(0).info().id(), second.info().id()};
  keeper(0).crash();
  second.crash();
  EXPECT_FALSE(propose(drain_of(ids[0], ledger::MemberRow::LOST), ids));
  second.start();
  EXPECT_FALSE(write_row());
  EXPECT_TRUE(propose(drain_of(ids[0], ledger::MemberRow::LOST), {ids[0]}));
  EXPECT_TRUE(has_keepers(3, 5s));
  EXPECT_TRUE(write_row());
  expect_all_rows();
}

TEST_F(Keepers, TwoThatGoBackToWhenADrainLeftThemAloneConfirmNothing) {
  start(4);
  ASSERT_TRUE(write_row());
  Machine& spare = non_keeper();
  const std::array left{&keeper(1), &keeper(2)};
  const Bytes drained = keeper(0).info().id();
  universe.run_for(5s);
  keeper(0).crash();
  spare.crash();
  ASSERT_TRUE(propose(drain_of(drained, ledger::MemberRow::LOST), {drained}));
  universe.run_for(1s);
  const std::array backups{left[0]->storage.copy(), left[1]->storage.copy()};
  spare.start();
  ASSERT_TRUE(has_keepers(3) && write_row());
  for (Machine& machine : machines()) machine.crash();
  for (const size_t i : {0, 1}) {
    left[i]->storage = backups[i].copy();
    left[i]->start();
  }
  universe.run_for(10s);
  EXPECT_FALSE(is_confirmed());
  universe.run_for(1min);
  spare.start();
  universe.run_for(20s);
  expect_all_rows();
}

TEST_F(Keepers, TwoLedgersThatWereFoundedApartBecomeOneWithTheRowsOfBoth) {
  start(3);
  ASSERT_TRUE(write_row());
  const ledger::Lineage elder = ledger.keepers().lineage();
  universe.run_for(1min);
  seeds = {"m3:7410"};
  for (int i = 0; i < 3; ++i) {
    add_stopped().start();
    machines().back().process().calendar_error = -24h;
  }
  ledger::Client other(client.host(), [] { return std::vector<os::Address>{"m3:7410"}; });
  ledger::Change change;
  change.mutable_revoke()->add_token_ids("0123456789abcdef");
  client.run(other.change(change.SerializeAsString(), 20s));
  ASSERT_FALSE(other.keepers().lineage() == ledger.keepers().lineage());

  seeds = {"m0:7410", "m3:7410"};
  add_stopped().start();
  EXPECT_TRUE(has_keepers(7, 3min));
  EXPECT_TRUE(ledger.keepers().lineage() == elder);
  EXPECT_TRUE(eventually([&] { return has_row(ledger::token_key("0123456789abcdef")); }));
  expect_all_rows();
}

class AFounderThatDiesAtOnce : public ::testing::TestWithParam<int>, public Cluster {
 public:
  AFounderThatDiesAtOnce() : Cluster(GetParam()) {}
};

TEST_P(AFounderThatDiesAtOnce, IsSucceeded) {
  for (int i = 0; i < 5; ++i) {
    Machine& machine = add_stopped();
    universe.wires.isolate(machine.options.machine);  // Or it may be founded before all are up.
    machine.start();
  }
  universe.wires.heal();
  ledger::Keepers founded;
  universe.wires.on_reply = [&](const sim::Wires::Request& call, const Bytes&) {
    const auto told = protocol::request_in<ledger::FindLedger>(call.payload);
    if (told && told->known().has_keepers()) founded = told->known().keepers();
  };
  ASSERT_TRUE(universe.run_until([&] { return founded.has_lineage(); }, 1min));
  universe.wires.on_reply = nullptr;
  ASSERT_FALSE(founded.established());
  at(founded.seats(0).address()).crash();
  EXPECT_TRUE(has_keepers(3));
}

INSTANTIATE_TEST_SUITE_P(Seeds, AFounderThatDiesAtOnce, ::testing::Range(1, 21));

TEST_F(Keepers, EmptiedOnesFoundNoLedgerWhileASeedIsSilent) {
  start(5);
  ASSERT_TRUE(write_row());
  universe.run_for(1s);
  for (Machine& machine : machines()) machine.crash();
  for (int i = 1; i < 5; ++i) {
    machines()[i].storage = {};
    machines()[i].start();
  }
  ledger::Client newcomer(client.host(), [this] { return seeds; });
  EXPECT_FALSE(client.run(os::attempt(newcomer.read({}, 30s))));
  machines()[0].start();
  universe.run_for(5s);
  EXPECT_TRUE(rebuild(machines()[1]).was_needed);
  expect_all_rows();
}

// Their machines keep their own disks, and lose only the data folders.
struct EmptiedFolders : Keepers {
  EmptiedFolders() {
    for (int i = 0; i < 5; ++i) add_stopped().options.notes = "/cache";
    for (Machine& machine : machines()) machine.start();
    EXPECT_TRUE(has_keepers(5));
    held_on(machines()[4]);
    EXPECT_TRUE(write_row());
    universe.run_for(20s);
    for (Machine& machine : machines()) machine.crash();
  }
  void start_emptied(int count) {
    for (int i = 0; i < count; ++i) {
      std::erase_if(machines()[i].storage.names,
                    [](const auto& name) { return os::Path(name.first).parent_path() == "/data"; });
      machines()[i].start();
    }
  }
  bool confirms_to_a_newcomer() {
    ledger::Client newcomer(client.host(), [this] { return seeds; });
    return static_cast<bool>(client.run(os::attempt(newcomer.read({}, 30s))));
  }
};

TEST_F(EmptiedFolders, FoundNoLedgerWhileAFormerKeeperIsSilent) {
  start_emptied(3);
  EXPECT_FALSE(confirms_to_a_newcomer());
  for (const int survivor : {3, 4}) machines()[survivor].start();
  universe.run_for(5s);
  rebuild(machines()[1]);
  expect_all_rows();
}

TEST_F(EmptiedFolders, FoundOneOnceAllHaveAnswered) {
  start_emptied(5);
  EXPECT_TRUE(confirms_to_a_newcomer());
}

TEST_F(EmptiedFolders, AreANewClusterUnderOtherSettings) {
  for (Machine& machine : machines()) machine.options.gateways = {"another:7400"};
  start_emptied(3);
  EXPECT_TRUE(confirms_to_a_newcomer());
}

TEST_F(Keepers, ARebuildDoesNotGoByItsKeepersOwnCalendar) {
  start(3);
  Machine& odd = machines()[0];
  odd.process().calendar_error = 24h * 1100;
  universe.run_for(10s);
  for (const int lost : {1, 2}) machines()[lost].crash();
  universe.run_for(10s);
  ASSERT_TRUE(rebuild(odd).was_needed);
  universe.run_for(20s);
  const int64_t unix_ms = client.run(ledger.read({}, 30s)).clock().unix_ms();
  EXPECT_LT(std::abs(unix_ms - client.host().loop.unix_ms()), 60'000);
}

TEST_F(Keepers, OneWhoseDiskIsKeptFullHasRoomForARelease) {
  start(3);
  const Keep mark = held_on(machines()[0]);
  sim::Storage& full = machines()[1].storage;
  // Another program takes whatever is freed.
  const auto fill = [&] { full.capacity_bytes = std::min(full.capacity_bytes, full.used_bytes()); };
  for (int i = 0; i < 300; ++i) {
    fill();
    write_row(200);
  }
  for (const os::Time end = universe.now() + 1h; universe.now() < end; universe.run_for(200ms))
    fill();
  release(mark);
  for (Machine& machine : machines()) machine.lose_power();
  full.capacity_bytes = UINT64_MAX / 2;
  expect_all_rows();
  universe.run_for(5s);
  EXPECT_TRUE(write_row());
}

TEST_F(Keepers, ANewClusterDoesWithoutASeedOnAnOperatorsWord) {
  for (int i = 0; i < 4; ++i) add_stopped();
  for (int i = 1; i < 4; ++i) machines()[i].start();
  universe.run_for(30s);
  EXPECT_FALSE(is_confirmed());
  EXPECT_TRUE(rebuild(machines()[1]).was_needed);
  EXPECT_TRUE(has_keepers(3));
  EXPECT_TRUE(write_row());
}

TEST_F(Keepers, TimeIgnoresCalendarsAndStandsStillWhileAllAreOff) {
  start(3);
  const auto clock = [&] { return client.run(ledger.read({}, 1min)).clock(); };
  const uint64_t first_ms = clock().time_ms();
  leader().process().calendar_error = 24h;
  universe.run_for(100s);
  EXPECT_NEAR(clock().time_ms() - first_ms, 100'000, 100);
  EXPECT_NEAR(clock().unix_ms(), client.host().loop.unix_ms(), 100);

  for (Machine& machine : machines()) machine.crash();
  universe.run_for(1h);
  for (Machine& machine : machines()) machine.start();
  for (Machine& machine : machines()) machine.process().calendar_error = 2400h;
  universe.run_for(20s);
  EXPECT_NEAR(clock().time_ms() - first_ms, 117'000, 3500);
}

TEST_F(Keepers, AFollowerGetsExactlyItsRowsThoughTheyChangeDuringItsSnapshot) {
  options.page_bytes = 300;
  start(5);
  for (int i = 0; i < 300; ++i) ASSERT_TRUE(write_row(100));
  std::set<Bytes> keys;
  int snapshots = 0;
  ledger::Follower follower(client.host(), ledger, {Bytes(ledger::kMarkRows)},
                            {[&](BytesView key, auto) { EXPECT_TRUE(keys.emplace(key).second); },
                             [&] { ++snapshots; }, [] {}});
  const size_t before = written.size();
  for (int i = 0; i < 1000 && !follower.is_loaded(); ++i) ASSERT_TRUE(write_row());
  EXPECT_GT(written.size(), before + 5);
  leader().crash();
  ASSERT_TRUE(write_row());
  client.run(follower.confirm());
  EXPECT_EQ(keys, std::set(written.begin(), written.end()));
  EXPECT_EQ(snapshots, 1);
}

TEST_F(Keepers, AnOrdinaryRecorderHearsNothingOfOthersMarks) {
  start(12);
  const std::string& machine = non_keeper().options.machine;
  const auto calls_during = [&](bool releases) {
    size_t calls = 0;
    universe.wires.on_reply = [&](const sim::Wires::Request& call, const Bytes&) {
      calls += call.from == machine && protocol::request_in<ledger::Watch>(call.payload) ? 1 : 0;
    };
    for (const os::Time end = universe.now() + 10s; universe.now() < end; universe.run_for(10ms)) {
      ledger::Change change;
      change.mutable_release()->add_marks(client.host().random.id<MarkId>().bytes());
      EXPECT_TRUE(!releases || propose(change));
    }
    universe.wires.on_reply = nullptr;
    return calls;
  };
  universe.run_for(5s);
  EXPECT_LE(calls_during(true), calls_during(false) + 1);
}

TEST_F(Keepers, ARecorderListsItsMarksAgainOnlyToAKeeperThatHasALeader) {
  start(6);
  Machine& machine = non_keeper();
  std::vector<Keep> held(700);
  for (Keep& request : held) request = held_on(machine, 100);
  std::set<os::Address> watched;
  universe.wires.on_reply = [&](const sim::Wires::Request& call, const Bytes&) {
    if (call.from == machine.options.machine && protocol::request_in<ledger::Watch>(call.payload))
      watched.insert(call.to);
  };
  const auto cut_from_keepers = [&](const Machine& one) {
    for (int seat = 0; seat < 5; ++seat)
      universe.wires.cut(keeper(seat).options.machine, one.options.machine);
  };
  for (int seat = 0; seat < 5; ++seat) cut_from_keepers(keeper(seat));
  universe.run_for(1min);
  ASSERT_EQ(watched.size(), 1U);

  universe.wires.heal();
  cut_from_keepers(at(*watched.begin()));
  ledger::Change change;
  for (const Keep& request : held) change.mutable_release()->add_marks(request.hold().mark().id());
  make(change);
  EXPECT_TRUE(eventually([&] { return machine.usage().held_bytes() == 0; }, 8s));
  universe.wires.on_reply = nullptr;
}

class KeepersUnderFaults : public ::testing::TestWithParam<int>, public Cluster {
 protected:
  KeepersUnderFaults() : Cluster(GetParam()) {}

  // Only the first two have bad disks.
  void strike() {
    auto& random = universe.random();
    const size_t number = random.below(machines().size());
    Machine& machine = machines()[number];
    const uint64_t kind = random.below(number < 2 ? 10 : 7);
    if (!machine.is_up()) return machine.start();
    if (kind == 0) machine.crash();
    if (kind == 1) machine.lose_power();
    if (kind == 2) universe.wires.isolate(machine.options.machine);
    if (kind == 3)
      universe.wires.cut(machine.options.machine,
                         fmt::format("m{}", random.below(machines().size())));
    if (kind == 4 || kind == 5) universe.wires.heal();
    if (kind == 6) machine.storage.syncs_to_fail = 2;
    if (kind == 7) backups.at(number) = machine.storage.copy();
    if (kind == 8) machine.storage.damage(random);
    if (kind != 9) return;
    machine.crash();
    machine.storage = backups.at(number).copy();
    machine.start();
  }

  std::array<sim::Storage, 2> backups;
};

TEST_P(KeepersUnderFaults, NeverChooseTwoEntriesForOnePlaceOrLoseOne) {
  options.recent_bytes = options.page_bytes = 3000;
  options.keeper_patience = 2s;
  const int count = 3 + GetParam() % 9;
  start(count, GetParam() % 4);
  std::map<uint64_t, Bytes> hashes;
  const ledger::Lineage lineage = ledger.keepers().lineage();
  universe.wires.on_reply = [&](const sim::Wires::Request& call, const Bytes&) {
    const auto sent = protocol::request_in<ledger::Canvass>(call.payload);
    if (!sent || sent->head().keepers().lineage() != lineage) return;
    const ledger::Head& head = sent->head();
    EXPECT_EQ(hashes.emplace(head.clock().entry(), head.hash()).first->second, head.hash());
  };
  universe.wires.loss = universe.wires.repeats = universe.wires.lateness = 0.02;
  for (int round = 0; round < 60; ++round) {
    strike();
    for (int i = 0; i < 5 && write_row(200); ++i) universe.run_for(universe.random().up_to(500ms));
  }
  universe.wires.heal();
  universe.wires.loss = universe.wires.lateness = 0;
  for (Machine& machine : machines()) machine.lose_power();
  EXPECT_TRUE(has_keepers(std::min(9, count - 1 + count % 2)));
  EXPECT_TRUE(write_row());
  expect_all_rows();
  universe.wires.on_reply = nullptr;
}
INSTANTIATE_TEST_SUITE_P(Seeds, KeepersUnderFaults, ::testing::Range(1, 37));

}  // namespace
}  // namespace tickrec::recorder::testing
