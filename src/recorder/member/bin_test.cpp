// Rule 28, on the recorders' side.
#include <ranges>

#include "protocol/hold_maker.hpp"
#include "recorder/member/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

struct Bin : ::testing::Test, Cluster {
  static constexpr size_t kMarkBytes = 400'000;

  void fill_share(const Machine& machine) {
    for (Keep next = new_keep(kMarkBytes); keep(machine, next) == Keep::Reply::HELD;
         next = new_keep(kMarkBytes)) {
      held.push_back(next);
      ASSERT_LT(held.size(), 100U);
    }
  }
  // Released marks, each on every recorder, until none has room for another.
  void fill_bins() {
    for (bool fits = true; fits;) {
      Keep copy = new_keep(kMarkBytes);
      copy.set_repair(true);
      copy.set_yields(true);
      fits = std::ranges::all_of(machines(), [&](const Machine& machine) {
        return keep(machine, copy) == Keep::Reply::HELD;
      });
      if (!fits) break;
      held.push_back(copy);
      release(copy);
    }
  }
  size_t copies_of(const Keep& request) {
    return std::ranges::count_if(machines(), [&](const Machine& machine) {
      return machine.is_up() && has(machine, request);
    });
  }
  size_t fewest_copies() {
    return std::ranges::min(held | std::views::transform(std::bind_front(&Bin::copies_of, this)));
  }
  size_t count_purged() {
    universe.run_for(5s);
    return std::ranges::count_if(held, std::bind_front(&Bin::is_purged, this));
  }
  Keep new_repair() {
    Keep copy = new_keep(kMarkBytes);
    copy.set_repair(true);
    return copy;
  }
  bool is_purged(const Keep& request) {
    return has_row(ledger::purge_key(MarkId(request.hold().mark().id())));
  }

  std::vector<Keep> held;
};

// An open bug: see journal/bugs/last-copies-hold-up-f8.md.
TEST_F(Bin, DISABLED_NewMarksFillTheShareThoughItHasOnlyLastCopiesAndThereIsNoQuorum) {
  start(3);
  fill_share(machines()[0]);
  const std::vector<Keep> released = std::exchange(held, {});
  for (const Keep& request : released) release(request);
  machines()[1].crash();
  fill_share(machines()[0]);
  EXPECT_EQ(held.size(), released.size());
}

TEST_F(Bin, AReleaseFreesTheShareAndAnUndoBringsEveryMarkBackWhole) {
  start(4);
  Machine& machine = non_keeper();
  fill_share(machine);
  const uint64_t full_bytes = machine.usage().held_bytes();
  for (const Keep& request : held) release(request);
  EXPECT_EQ(machine.usage().held_bytes(), 0U);
  flood(machine, 20 * kMB);
  machine.lose_power();
  universe.run_for(1s);
  EXPECT_EQ(machine.usage().held_bytes(), 0U);
  for (const Keep& request : held) restore(request);
  EXPECT_EQ(machine.usage().held_bytes(), full_bytes);
  for (const Keep& request : held) EXPECT_TRUE(has(machine, request));
}

TEST_F(Bin, StaysOutsideTheShareAfterARestartWithNoKeeperUp) {
  start(4);
  Machine& machine = non_keeper();
  release(held_on(machine, kMarkBytes));
  ASSERT_EQ(machine.usage().held_bytes(), 0U);
  for (Machine& each : machines()) each.crash();
  machine.start();
  universe.run_for(5s);
  EXPECT_EQ(machine.usage().held_bytes(), 0U);
}

TEST_F(Bin, ARestartKeepsTheLastOfSeveralReleasesAndUndos) {
  start(4);
  Machine& machine = non_keeper();
  const Keep mark = held_on(machine, kMarkBytes);
  const uint64_t held_bytes = machine.usage().held_bytes();
  for (int round = 0; round < 2; ++round) {
    release(mark);
    restore(mark);
  }
  for (Machine& each : machines()) each.crash();
  machine.start();
  EXPECT_EQ(machine.usage().held_bytes(), held_bytes);
}

TEST_F(Bin, NewMarksPushOutTheOldestOnlyAsFarAsTheyMust) {
  start(3);
  Machine& machine = machines()[0];
  fill_share(machine);
  const std::vector<Keep> released = std::exchange(held, {});
  for (const Keep& request : released) release(request);
  fill_share(machine);
  EXPECT_EQ(held.size(), released.size());
  universe.run_for(3s);
  const auto first_kept =
      std::ranges::find_if_not(released, std::bind_front(&Bin::is_purged, this));
  EXPECT_GE(released.end() - first_kept, 2);  // A tenth of the budget.
  EXPECT_LE(released.end() - first_kept, 3);
  for (auto request = released.begin(); request != released.end(); ++request)
    EXPECT_EQ(has(machine, *request), request >= first_kept);
  EXPECT_LE(machine.storage.peak_bytes, budget_bytes);
}

TEST_F(Bin, WithTheLargestShareAndAFullDiskAReleaseStillMakesRoom) {
  mark_share = 1;
  start(3);
  Machine& machine = machines()[0];
  fill_share(machine);
  for (const Machine& other : machines()) flood(other, 12 * kMB);
  for (int i = 0; i < 5; ++i) {
    release(held[i]);
    held_on(machine, kMarkBytes);
  }
  for (const Machine& other : machines()) EXPECT_LE(other.storage.peak_bytes, budget_bytes);
}

TEST_F(Bin, ReleasesWorkThoughSomethingElseHasFilledEveryKeepersDisk) {
  start(3);
  fill_share(machines()[0]);
  universe.run_for(2s);
  for (Machine& machine : machines()) machine.storage.capacity_bytes = machine.storage.used_bytes();
  for (const Keep& request : held) release(request);
  held_on(machines()[0], kMarkBytes);
}

TEST_F(Bin, ALedgerThatIsFullOfRowsLeavesRoomForReleasesAndMarks) {
  start(3);
  Machine& machine = machines()[0];
  const Keep request = held_on(machine, 4 * kMB);
  while (write_row(4000)) ASSERT_LT(written.size(), 1000U);
  EXPECT_GT(written.size() * 4000, budget_bytes / 20);
  ledger::Change many;
  for (int i = 0; i < 500; ++i)
    many.mutable_release()->add_marks(client.host().random.id<MarkId>().bytes());
  make(many);
  release(request);
  held_on(machine, 4 * kMB);
  flood(machine, 10 * kMB);
  EXPECT_LE(machine.storage.peak_bytes, budget_bytes);
}

TEST_F(Bin, WithNoQuorumAndNoRoomANewMarkIsRefusedAndNothingIsPurged) {
  mark_share = 1;
  start(3);
  Machine& machine = machines()[0];
  fill_share(machine);
  for (int i = 0; i < 3; ++i) release(held[i]);
  machines()[1].crash();
  const Keep next = new_keep(3 * kMarkBytes);
  const Keep::Reply reply = ask(machine, next);
  EXPECT_EQ(reply.answer(), Keep::Reply::SHARE_FULL);
  EXPECT_THAT(reply.why_full(), ::testing::HasSubstr("released marks"));
  EXPECT_TRUE(reply.awaits_purge());
  EXPECT_TRUE(has(machine, held[0]));
  machines()[1].start();
  ASSERT_TRUE(is_confirmed());
  EXPECT_EQ(keep(machine, next), Keep::Reply::HELD);
}

TEST_F(Bin, AMarkIsPurgedWhenItsTimeIsUpAndAnOldDiskLearnsThat) {
  options.bin_time = 60s;
  start(4);
  Machine& machine = non_keeper();
  const Keep request = held_on(machine);
  const sim::Storage backup = machine.storage.copy();
  release(request);
  for (Machine& other : machines()) other.process().calendar_error = 2400h;
  universe.run_for(55s);
  EXPECT_TRUE(has(machine, request));
  universe.run_for(15s);
  EXPECT_FALSE(has(machine, request));
  machine.crash();
  machine.storage = backup.copy();
  machine.start();
  EXPECT_EQ(keep(machine, request), Keep::Reply::ENDED);
}

TEST_F(Bin, RepairPurgesNothingAndANewMarkOnlyItsOwnSize) {
  start(3);
  Machine& machine = machines()[0];
  fill_share(machine);
  for (const Keep& request : held) release(request);
  const auto repair = [&] {
    Keep copy = new_keep(kMarkBytes);
    copy.set_repair(true);
    return keep(machine, copy);
  };
  const auto purged = [&] {
    universe.run_for(5s);
    return std::ranges::count_if(held, std::bind_front(&Bin::is_purged, this));
  };
  for (int i = 0; i < 7; ++i) ASSERT_EQ(repair(), Keep::Reply::HELD);
  EXPECT_EQ(purged(), 0);
  held_on(machine, kMarkBytes / 100);
  EXPECT_EQ(purged(), 0);
  held_on(machine, kMarkBytes);
  EXPECT_EQ(purged(), 1);
  for (int i = 0; i < 10; ++i) repair();
  EXPECT_EQ(purged(), 1);
}

TEST_F(Bin, ANewMarkPurgesFewOfTheMarksThatShareCheckpoints) {
  constexpr size_t kSessions = 10;
  constexpr size_t kMarksInSession = 10;
  start(3);
  Machine& machine = machines()[0];
  std::vector<Keep> sessions;
  while (sessions.size() < kSessions) sessions.push_back(new_keep(kMarkBytes));
  // Each has its session's checkpoint, and a small object of its own.
  for (size_t i = 0; i < kSessions * kMarksInSession; ++i) {
    Keep next = sessions[i % kSessions];
    os::Random& random = client.host().random;
    format::Hold& hold = *next.mutable_hold();
    hold.set_id(random.id<HoldId>().bytes());
    hold.mutable_mark()->set_salt(random.bytes(8));
    hold.mutable_mark()->set_id(
        derive_mark_id(SessionId(hold.session().id()), hold.mark().salt()).bytes());
    next.add_objects(random.bytes(100));
    const format::Object own(*next.objects().rbegin());
    *hold.add_pieces() = format::pack(format::Piece::SCREENSHOT, {}, {own}).piece;
    ASSERT_EQ(keep(machine, next), Keep::Reply::HELD);
    held.push_back(next);
  }
  for (const Keep& request : held) release(request);
  size_t purged = 0;
  for (int presses = 0; purged == 0 && presses < 20; ++presses) {
    held_on(machine, kMarkBytes);
    purged = count_purged();
  }
  EXPECT_GT(purged, 0U);
  EXPECT_LE(purged, 2 * kMarksInSession);
}

TEST_F(Bin, ANewMarkPurgesFewOfTheMarksWhoseSessionsShareMaps) {
  constexpr size_t kMaps = 8;
  constexpr size_t kSessionsOnMap = 10;
  start(3);
  Machine& machine = machines()[0];
  std::vector<Keep> maps;
  while (maps.size() < kMaps) maps.push_back(new_keep(kMarkBytes));
  for (size_t i = 0; i < kMaps * kSessionsOnMap; ++i) {
    Keep next = new_keep(100);
    next.mutable_hold()->mutable_pieces()->MergeFrom(maps[i % kMaps].hold().pieces());
    ASSERT_EQ(keep(machine, next), Keep::Reply::HELD);
    held.push_back(next);
  }
  for (const Keep& request : held) release(request);
  size_t purged = 0;
  for (int presses = 0; purged == 0 && presses < 20; ++presses) {
    held_on(machine, kMarkBytes * 11 / 10);
    purged = count_purged();
  }
  EXPECT_GT(purged, 0U);
  EXPECT_LE(purged, 2 * kSessionsOnMap);
}

TEST_F(Bin, ALoweredBudgetOrAFilledDiskPurgesNothing) {
  start(4);
  Machine& machine = non_keeper();
  fill_share(machine);
  for (const Keep& request : held) release(request);
  machine.options.budget_bytes = 6 * kMB;
  machine.restart();
  universe.run_for(10s);
  machine.storage.capacity_bytes = machine.storage.used_bytes();
  universe.run_for(10s);
  for (const Keep& request : held) EXPECT_FALSE(is_purged(request));
}

TEST_F(Bin, APressOnAShrunkenDiskPurgesOnlyAboutItsOwnSize) {
  mark_share = 1;
  start(4);
  Machine& machine = non_keeper();
  fill_share(machine);
  for (const Keep& request : held) release(request);
  machine.options.budget_bytes = machine.usage().all_held_bytes() * 10 / 9;
  machine.restart();
  universe.run_for(10s);
  ASSERT_GT(machine.usage().excess_bin_bytes(), kMarkBytes);
  for (int i = 0; i < 3; ++i) held_on(machine, kMarkBytes / 4);
  universe.run_for(5s);
  EXPECT_EQ(std::ranges::count_if(held, std::bind_front(&Bin::is_purged, this)), 1);
}

TEST_F(Bin, RepairTakesItsThirdCopiesButNeverItsSecond) {
  start(3);
  fill_bins();
  for (int i = 0; i < 5; ++i) {
    for (const Machine& machine : machines())
      ASSERT_EQ(keep(machine, new_repair()), Keep::Reply::HELD);
  }
  EXPECT_EQ(fewest_copies(), 2U);
  // All at once, so that each would rely on the others' copies.
  for (size_t round = 0; round < held.size(); ++round) {
    os::Group<os::Address, Keep::Reply> repairs(client.host().loop);
    for (const Machine& machine : machines())
      repairs.add(machine.address(), object_sender.deliver(machine.address(), new_repair()));
    while (repairs.pending() > 0) client.run(repairs.next());
  }
  for (const Keep& request : held) EXPECT_EQ(copies_of(request), 2U);
  EXPECT_EQ(count_purged(), 0U);
}

TEST_F(Bin, OneThatNoLongerFitsAnywhereGivesWayToRooms) {
  start(3);
  fill_bins();
  Machine& machine = machines()[0];
  machine.options.budget_bytes = 7 * kMB;
  machine.restart();
  Room room = new_room();
  universe.run_for(5s);
  store(machine, room, play(room, 10));
  EXPECT_EQ(fewest_copies(), 2U);
  EXPECT_EQ(count_purged(), 0U);
}

TEST_F(Bin, WithNoQuorumANewMarkTakesItsSpareCopies) {
  start(3);
  fill_bins();
  machines()[1].crash();
  fill_share(machines()[0]);
  EXPECT_GE(machines()[0].usage().held_bytes(), 4 * kMB);
}

TEST_F(Bin, PressesThatADiskRefusesAllTheSamePurgeNothing) {
  start(4);
  Machine& machine = non_keeper();
  fill_share(machine);
  for (const Keep& request : held) release(request);
  machine.options.budget_bytes = 2 * kMB;
  machine.restart();
  universe.run_for(10s);
  for (int i = 0; i < 5; ++i)
    EXPECT_EQ(keep(machine, new_keep(kMarkBytes / 2)), Keep::Reply::SHARE_FULL);
  EXPECT_EQ(count_purged(), 0U);
}

TEST_F(Bin, PressesThatAreWithdrawnPurgeNothing) {
  start(3);
  Machine& machine = machines()[0];
  fill_share(machine);
  for (const Keep& request : held) release(request);
  for (int i = 0; i < 5; ++i) ASSERT_EQ(keep(machine, new_repair()), Keep::Reply::HELD);
  for (int i = 0; i < 5; ++i) {
    const Keep press = held_on(machine, kMarkBytes);
    universe.run_for(800ms);
    protocol::Append withdrawal;
    withdrawal.add_tombstones()->set_mark(press.hold().mark().id());
    withdrawal.mutable_tombstones(0)->set_hold(press.hold().id());
    ask(machine, withdrawal);
  }
  EXPECT_EQ(count_purged(), 0U);
}

TEST_F(Bin, APressWaitsForThePurgeThatItNeeds) {
  mark_share = 1;
  start(5);
  fill_share(machines()[0]);
  for (int i = 0; i < 3; ++i) release(held[i]);
  for (const int down : {3, 4}) machines()[down].crash();
  protocol::HoldOrder order{.hold = new_keep(3 * kMarkBytes).hold()};
  for (const int up : {0, 1, 2}) order.candidates.push_back(machines()[up].info());
  const auto press = [&] { return client.run(protocol::make_hold(object_sender, order)); };
  const protocol::HoldResult result = press();
  EXPECT_EQ(result.answer, protocol::HoldResult::Answer::kUnreachable);
  EXPECT_THAT(result.problem, ::testing::HasSubstr("released marks"));
  machines()[3].start();
  ASSERT_TRUE(is_confirmed());
  EXPECT_TRUE(press().held());
}

TEST_F(Bin, AMakerHearsOfAReleaseThatCameBeforeTheLastCopy) {
  start(4);
  Machine& late = non_keeper();
  const Keep request = new_keep();
  protocol::HoldOrder order{.hold = request.hold()};
  order.candidates = {late.info(), keeper(0).info(), keeper(1).info()};
  late.process().pause();
  os::Group<bool, protocol::HoldResult> press(client.host().loop);
  press.add(true, protocol::make_hold(object_sender, order));
  universe.run_for(500ms);
  release(request);
  late.process().resume();
  const protocol::HoldResult result = *client.run(press.next())->outcome;
  EXPECT_TRUE(result.held());
  EXPECT_TRUE(result.is_released);
}

}  // namespace
}  // namespace tickrec::recorder::testing
