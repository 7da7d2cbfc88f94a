#include "recorder/disk/identity.hpp"
#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

using DiskFaults = OneRecorder;

TEST_F(DiskFaults, RottenBytesAreNeverServedAndRetractEveryCopyThatUsesThem) {
  Room room = new_room();
  const std::vector<Piece> pieces = play(room, 10);
  const Keep first = keep_of(room, pieces);
  const Keep second = keep_of(room, pieces);
  const Keep unrelated = held_on(machine);
  for (const Keep& request : {first, second}) ASSERT_EQ(keep(machine, request), Keep::Reply::HELD);
  ASSERT_EQ(machine.rot(content_of(pieces[1])), 1);

  protocol::Fetch fetch;
  fetch.add_ids(pieces[1].objects(0));
  EXPECT_EQ(ask(machine, fetch).objects(0), "");
  EXPECT_EQ(ask(machine, first).answer(), Keep::Reply::MISSING);
  EXPECT_EQ(holds_on(machine, second).damaged_size(), 1);
  universe.run_for(2s);
  EXPECT_TRUE(view_of(machine).holds.at(first.hold().id()).damaged());
  EXPECT_FALSE(view_of(machine).holds.at(unrelated.hold().id()).damaged());
}

TEST_F(DiskFaults, TheScrubFindsRotThatNobodyReadsAndTellsTheUplink) {
  Room room = new_room();
  store(machine, room, play(room, 30));
  const uint64_t boot = ask(machine, store_of(room, {})).boot();
  ASSERT_EQ(machine.rot(content_of(room.pieces.back())), 1);
  EXPECT_TRUE(eventually([&] { return machine.counter("lost_objects") == 1; }));
  EXPECT_THAT(kept_on(machine, room), ::testing::ElementsAre(seconds(0, 20)));
  EXPECT_NE(ask(machine, store_of(room, {})).boot(), boot);
}

TEST_F(DiskFaults, TheScrubReadsWhatMarksHoldManyTimesInOnePassOverHistory) {
  Machine& large = add_machine(400 * kMB);
  for (int count = 0; count < 50; ++count) {
    Room room = new_room();
    store(large, room, play(room, 10, 4 * kMB), true);
    contents.clear();
  }
  for (uint64_t rotten = 1; rotten <= 3; ++rotten) {
    const Keep request = held_on(large);
    universe.run_for(rotten * 25s);  // Past the hurry that damage brings, to any point of a pass.
    const uint64_t before = large.counter("scrubbed_bytes");
    ASSERT_EQ(large.rot(content_of(request.hold().pieces(1))), 1);
    ASSERT_TRUE(eventually([&] { return large.counter("lost_objects") == rotten; }));
    EXPECT_LT(large.counter("scrubbed_bytes") - before, 70 * kMB);
  }
}

TEST_F(DiskFaults, AfterARestartHeldIsSaidOnlyOfWhatHasBeenRead) {
  Room room = new_room();
  const std::vector<Piece> pieces = play(room, 10);
  store(machine, room, pieces);
  flood(machine, 1 * kMB);
  universe.run_for(2s);
  machine.crash();
  ASSERT_EQ(machine.rot(content_of(pieces[1])), 1);
  machine.start();
  EXPECT_THAT(ask(machine, keep_of(room, pieces)).missing(),
              ::testing::ElementsAre(pieces[1].objects(0)));
}

TEST_F(DiskFaults, AnObjectThatWasReplacedStaysReplacedAfterARestart) {
  std::vector<Keep> held;
  for (int i = 0; i < 10; ++i) {
    const Keep& request = held.emplace_back(held_on(machine));
    ASSERT_EQ(machine.rot(content_of(request.hold().pieces(1))), 1);
    ASSERT_FALSE(has(machine, request));
    ASSERT_EQ(keep(machine, request), Keep::Reply::HELD);
  }
  machine.lose_power();
  for (const Keep& request : held) EXPECT_TRUE(has(machine, request));
}

TEST_F(DiskFaults, ARestartTellsADamagedCopyFromOneThatWasNeverWhole) {
  const Keep damaged = held_on(machine);
  universe.run_for(2s);
  const Keep cut_short = held_on(machine);
  machine.crash();
  // Of the second, only the record reached the disk.
  for (auto& [path, inode] : machine.storage.names) inode->cached = inode->durable;
  for (const Keep* request : {&damaged, &cut_short}) {
    ASSERT_EQ(machine.rot(content_of(request->hold().pieces(2))), 1);
  }
  machine.start();
  EXPECT_EQ(holds_on(machine, damaged).damaged_size(), 1);
  EXPECT_EQ(holds_on(machine, cut_short).damaged_size(), 0);
}

TEST_F(DiskFaults, RottenRecordsAreWrittenAgainFromMemory) {
  const Keep request = held_on(machine);
  const Keep released = new_keep();
  ask(machine, release_of(released));
  ASSERT_EQ(machine.rot(request.hold().id()), 1);
  ASSERT_EQ(machine.rot(released.hold().mark().id()), 1);
  universe.run_for(1min);
  machine.lose_power();
  EXPECT_TRUE(has(machine, request));
  EXPECT_EQ(keep(machine, released), Keep::Reply::ENDED);
}

TEST_F(DiskFaults, DamageToEveryTableAndToTheIdentityCostsNothing) {
  const Bytes id = machine.info().id();
  const Keep request = held_on(machine, 400'000);
  machine.restart();
  machine.crash();
  for (auto& [path, inode] : machine.storage.names) {
    if (path.extension() == ".log" || path.extension() == ".checkpoints") {
      inode->cached.write(inode->cached.size - 9, "?");
    }
  }
  ASSERT_EQ(machine.rot(id), 1);
  machine.start();
  EXPECT_EQ(machine.info().id(), id);
  EXPECT_TRUE(has(machine, request));
}

TEST_F(DiskFaults, AFileThatVanishesIsDamageLikeAnyOther) {
  const Keep request = held_on(machine);
  machine.restart();
  universe.run_for(1s);
  std::erase_if(machine.storage.names,
                [](const auto& file) { return file.first.extension() == ".log"; });
  EXPECT_TRUE(eventually([&] { return holds_on(machine, request).damaged_size() == 1; }));
}

struct OpenFileIsDeleted : DiskFaults, ::testing::WithParamInterface<const char*> {
  OpenFileIsDeleted() {
    ask(machine, release_of(released));
    universe.run_for(2s);
    const auto is_of_lane = [](const auto& file) { return file.first.extension() == GetParam(); };
    EXPECT_GT(std::erase_if(machine.storage.names, is_of_lane), 0U);
    std::erase_if(machine.storage.durable_names, is_of_lane);
  }

  const Keep held = held_on(machine);
  const Keep released = new_keep();
};
INSTANTIATE_TEST_SUITE_P(Of, OpenFileIsDeleted, ::testing::Values(".log", ".holds", ".ledger"));

TEST_P(OpenFileIsDeleted, AndWhatItHadIsWrittenAgain) {
  universe.run_for(3s);
  machine.lose_power();
  EXPECT_TRUE(has(machine, held));
  EXPECT_EQ(keep(machine, released), Keep::Reply::ENDED);
}

TEST_P(OpenFileIsDeleted, AndNothingIsConfirmedFromIt) {
  const Keep later = new_keep();
  const Keep released_later = new_keep();
  ASSERT_TRUE(eventually([&] { return !refusal(machine, release_of(released_later)); }));
  ASSERT_TRUE(eventually([&] {
    auto outcome = client.run(os::attempt(object_sender.deliver(machine.address(), later)));
    return outcome && outcome->answer() == Keep::Reply::HELD;
  }));
  machine.lose_power();
  EXPECT_TRUE(has(machine, later));
  EXPECT_EQ(keep(machine, released_later), Keep::Reply::ENDED);
}

TEST_F(DiskFaults, ABadSectorInAnyFileCostsARestartOnlyWhatLiesThere) {
  const Keep first = held_on(machine);
  flood(machine, kMB / 2);
  const Keep last = held_on(machine, 400'000);
  ask(machine, release_of(first));
  universe.run_for(2s);
  machine.crash();
  const sim::Storage sound = machine.storage.copy();
  const auto has_part_of_last = [&](const Bytes& file) {
    for (const Piece& piece : last.hold().pieces()) {
      for (const Bytes& id : piece.objects()) {
        if (file.find(id) != Bytes::npos) return true;
      }
    }
    return false;
  };
  for (const auto& [path, inode] : sound.names) {
    machine.crash();
    machine.storage = sound.copy();
    machine.storage.names.at(path)->bad_sector = inode->cached.size - 1;
    machine.start();
    EXPECT_TRUE(has(machine, last) || has_part_of_last(inode->cached.read(0, SIZE_MAX))) << path;
    ask(machine, release_of(held_on(machine)));
    universe.run_for(30s);
    EXPECT_EQ(machine.usage().trouble(), "") << path;
  }
}

TEST_F(DiskFaults, ReadsThatAllFailForAWhileCostNothing) {
  const Keep request = held_on(machine);
  machine.storage.reads_fail = true;
  universe.run_for(1min);
  EXPECT_THAT(machine.usage().trouble(), ::testing::HasSubstr("Input/output error"));
  protocol::ConfirmHolds question;
  question.add_holds(request.hold().id());
  EXPECT_EQ(refusal(machine, question), Cause::kUnavailable);
  EXPECT_EQ(refusal(machine, request), Cause::kUnavailable);

  machine.storage.reads_fail = false;
  universe.run_for(5s);
  EXPECT_EQ(machine.usage().trouble(), "");
  EXPECT_TRUE(has(machine, request));
}

TEST_F(DiskFaults, AVolumeThatIsUnmountedForAWhileCostsNothingAndTakesNothing) {
  const Keep request = held_on(machine);
  machine.restart();
  universe.run_for(1s);
  const sim::Storage::Names mounted = std::exchange(machine.storage.names, {});
  protocol::Fetch fetch;
  fetch.add_ids(request.hold().pieces(0).objects(0));
  EXPECT_EQ(refusal(machine, fetch), Cause::kSystem);
  EXPECT_THROW(keep(machine, new_keep()), Error);
  universe.run_for(1min);
  EXPECT_THAT(machine.storage.names, ::testing::IsEmpty());

  machine.storage.names = mounted;
  universe.run_for(5s);
  EXPECT_EQ(machine.usage().trouble(), "");
  EXPECT_TRUE(has(machine, request));
}

TEST_F(DiskFaults, ADiskThatSyncsWithNoPauseHasNotStalled) {
  Machine& busy = add_machine(10'000 * kMB);  // So that it keeps to one file.
  busy.storage.longest_sync = std::chrono::milliseconds(300);
  const os::Time end = universe.now() + std::chrono::seconds(20);
  const auto keep_pressing = [&]() -> os::Task<> {
    while (universe.now() < end) {
      const Keep request = new_keep(100);
      co_await object_sender.deliver(busy.address(), request);
      co_await os::sleep(client.host().loop, universe.random().up_to(200ms));
      const protocol::Ping ping;
      const auto pong = co_await protocol::call(client.host(), busy.address(), ping, 5s);
      EXPECT_FALSE(pong.disk_stalled());
    }
  };
  os::Scope pressers(client.host().loop);
  for (int count = 0; count < 40; ++count) pressers.spawn(keep_pressing());
  universe.run_for(std::chrono::seconds(25));
}

TEST_F(DiskFaults, AFailedSyncIsNeverAnsweredWithHeld) {
  int refusals = 0;
  for (unsigned failures = 1; failures <= 12; ++failures) {
    const Keep request = new_keep();
    machine.storage.syncs_to_fail = failures;
    const auto held = [&] {
      auto outcome = client.run(os::attempt(object_sender.deliver(machine.address(), request)));
      refusals += outcome ? 0 : 1;
      return outcome && outcome->answer() == Keep::Reply::HELD;
    };
    ASSERT_TRUE(eventually(held));
    machine.lose_power();
    EXPECT_TRUE(has(machine, request));
  }
  EXPECT_GT(refusals, 0);
}

TEST_F(DiskFaults, AFailedSyncIsNeverAnsweredAsARelease) {
  const Keep request = held_on(machine);
  universe.run_for(2s);
  machine.storage.syncs_to_fail = 1;
  EXPECT_EQ(refusal(machine, release_of(request)), Cause::kSystem);
  ASSERT_TRUE(eventually([&] { return !refusal(machine, release_of(request)); }));
  machine.lose_power();
  EXPECT_EQ(keep(machine, request), Keep::Reply::ENDED);
}

TEST_F(DiskFaults, SpaceThatFailedSyncsHoldUpIsNotCalledAFullBudget) {
  machine.storage.syncs_to_fail = UINT_MAX;
  machine.storage.folder_syncs_fail = true;
  int out_of_room = 0;
  const Keep request = new_keep(200'000);
  for (int count = 0; count < 100; ++count) {
    const auto outcome = client.run(os::attempt(object_sender.deliver(machine.address(), request)));
    if (outcome.error().cause() != Cause::kDiskFull) continue;
    ++out_of_room;
    ASSERT_THAT(outcome.error().what(), ::testing::HasSubstr("the disk fails to sync"));
  }
  EXPECT_GT(out_of_room, 0);
  EXPECT_THAT(machine.usage().trouble(), ::testing::HasSubstr("Input/output error"));

  machine.storage.syncs_to_fail = 0;
  machine.storage.folder_syncs_fail = false;
  universe.run_for(1min);
  held_on(machine);
  const protocol::Store too_much = store_of(new_room(), {piece(Piece::LOG, 0, 0, 9 * kMB, 4)});
  EXPECT_THAT(
      client.run(os::attempt(object_sender.deliver(machine.address(), too_much))).error().what(),
      ::testing::HasSubstr("fill the recorder's budget"));
}

TEST_F(DiskFaults, ReleasingWorksOnADiskThatSomethingElseHasFilled) {
  const Keep kept = held_on(machine, 2 * kMB);
  const Keep released = held_on(machine, 2 * kMB);
  machine.storage.capacity_bytes = machine.storage.used_bytes();
  machine.restart();
  const Keep refused = new_keep(kMB / 2);
  EXPECT_EQ(keep(machine, refused), Keep::Reply::SHARE_FULL);
  EXPECT_THAT(machine.usage().trouble(), ::testing::HasSubstr("the disk has room for only"));

  ask(machine, release_of(released));
  EXPECT_EQ(keep(machine, refused), Keep::Reply::HELD);
  machine.lose_power();
  EXPECT_TRUE(has(machine, kept));
  EXPECT_FALSE(has(machine, released));
}

TEST_F(DiskFaults, ADiskSmallerThanTheBudgetIsEvictedLikeAFullOne) {
  machine.storage.capacity_bytes = 4 * kMB;
  const Keep request = held_on(machine);
  universe.run_for(1s);
  flood(machine, 12 * kMB);
  EXPECT_TRUE(has(machine, request));
}

TEST_F(DiskFaults, AnEmptyDiskIsANewRecorder) {
  const Bytes id = machine.info().id();
  machine.crash();
  machine.storage = {};
  machine.start();
  EXPECT_NE(machine.info().id(), id);
}

TEST_F(DiskFaults, ASecondRecorderIsKeptOutOfTheFolder) {
  sim::Process second(universe, "m0");
  EXPECT_THAT([&] { Identity(second.host(), machine.options.data); },
              ::testing::ThrowsMessage<Error>(::testing::HasSubstr("another recorder is using")));
}

TEST(BulkStreams, LeaveLittleUnsyncedAheadOfAMark) {
  World world;
  Machine& machine = world.add_machine(10'000 * kMB);
  for (int count = 0; count < 20; ++count) {
    Room room = world.new_room();
    world.store(machine, room, world.play(room, 10, kMB));
    uint64_t unsynced_bytes = 0;
    for (const auto& [path, inode] : machine.storage.names)
      unsynced_bytes += inode->cached.size - inode->durable.size;
    ASSERT_LT(unsynced_bytes, 7 * kMB);
  }
}

}  // namespace
}  // namespace tickrec::recorder::testing
