#include "base/log.hpp"
#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Streaming = OneRecorder;
using Evicting = OneRecorder;

std::vector<Bytes> roots_of(const std::vector<Piece>& pieces) {
  std::vector<Bytes> roots;
  roots.reserve(pieces.size());
  for (const Piece& piece : pieces) roots.push_back(piece.objects(0));
  std::ranges::sort(roots);
  return roots;
}

TEST_F(Streaming, APieceIsListedOnlyOnceItIsWhole) {
  Room room = new_room();
  const Piece base = piece(Piece::BASE, 0, 0, 2000, 2);
  protocol::Store request = store_of(room, {base});
  request.add_objects(content_of(base, 0));
  EXPECT_THAT(ask(machine, request).missing(), ElementsAre(base.objects(1)));
  EXPECT_THAT(pieces_on(machine, room.info.id()), IsEmpty());
  request.set_objects(0, content_of(base, 1));
  EXPECT_THAT(ask(machine, request).missing(), IsEmpty());
  EXPECT_EQ(roots_of(pieces_on(machine, room.info.id())), roots_of({base}));
}

TEST_F(Streaming, RoomsOnOneMapShareItsChunks) {
  const Piece base = piece(Piece::BASE, 0, 0, 1 * kMB, 8);
  store(machine, new_room(), {base});
  const uint64_t written = machine.counter("written_checkpoints_bytes");
  EXPECT_THAT(ask(machine, store_of(new_room(), {base})).missing(), IsEmpty());
  EXPECT_EQ(machine.counter("written_checkpoints_bytes"), written);
}

TEST_F(Streaming, ListsFromTheLastBaseBeforeTheSteps) {
  Room room = new_room();
  play(room, 20);
  const std::vector<Piece> middle = play(room, 20);
  play(room, 20);
  store(machine, room, room.pieces);
  EXPECT_EQ(roots_of(pieces_on(machine, room.info.id(), 35 * kSecond, 36 * kSecond)),
            roots_of(middle));
}

TEST_F(Streaming, KeptStepsLeaveOutAGapAndTheLogThatItStrands) {
  Room room = new_room();
  std::vector<Piece> first = play(room, 30);
  first.erase(first.end() - 2);
  store(machine, room, play(room, 30));
  store(machine, room, first);
  EXPECT_THAT(kept_on(machine, room), ElementsAre(seconds(0, 10), seconds(30, 60)));
}

TEST_F(Streaming, HistorySurvivesARestartAndSoonAPowerLoss) {
  Room room = new_room();
  store(machine, room, play(room, 30));
  machine.restart();
  store(machine, room, play(room, 30));
  universe.run_for(2s);
  machine.lose_power();
  EXPECT_THAT(kept_on(machine, room), ElementsAre(seconds(0, 60)));
  EXPECT_TRUE(view_of(machine).sessions.at(room.info.id()).live());
  EXPECT_TRUE(serves(machine, room.pieces));
}

TEST_F(Evicting, TakesTheOldestSessionFirst) {
  Room old_room = new_room();
  store(machine, old_room, play(old_room, 30), true);
  flood(machine, 5 * kMB);
  Room new_one = new_room();
  store(machine, new_one, play(new_one, 30), true);
  flood(machine, 5 * kMB);
  EXPECT_THAT(kept_on(machine, old_room), IsEmpty());
  EXPECT_THAT(kept_on(machine, new_one), ElementsAre(seconds(0, 30)));
  EXPECT_GT(machine.counter("evicted_bytes"), 1 * kMB);
}

TEST_F(Evicting, MakesNoRoomForACopyThatIsOlderThanWhatHasGone) {
  Room live = new_room();  // Its log is the oldest here, and stays.
  store(machine, live, play(live, 30));
  universe.run_for(1min);
  flood(machine, 20 * kMB);
  universe.run_for(10s);
  const auto evicted_for_copy = [&](std::chrono::milliseconds age) {
    const uint64_t before = machine.counter("evicted_bytes");
    Room room = new_room();
    protocol::Store copy = store_of(room, play(room, 30, 1 * kMB));
    copy.set_repair(true);
    copy.set_ended(true);
    copy.set_age_ms(age.count());
    client.run(object_sender.deliver(machine.address(), copy));
    universe.run_for(2s);
    return machine.counter("evicted_bytes") - before;
  };
  EXPECT_EQ(evicted_for_copy(50s), 0);
  EXPECT_GT(evicted_for_copy(1s), 0);
}

TEST_F(Evicting, TakesScreenshotsAndShortcutsBeforeOlderLog) {
  Room old_room = new_room();
  store(machine, old_room, play(old_room, 30), true);
  const Room noisy = new_room();
  const Piece shortcut = piece(Piece::SHORTCUT, 1, 1, 50'000);
  store(machine, noisy, {shortcut}, true);
  for (uint64_t step = 0; step < 400; ++step) {
    store(machine, noisy, {piece(Piece::SCREENSHOT, step, step, 50'000)});
  }
  EXPECT_FALSE(serves(machine, shortcut));
  EXPECT_TRUE(serves(machine, old_room.pieces));
}

TEST_F(Evicting, LeavesALiveSessionEnoughForAMarkAndNoLogWithoutABase) {
  Room room = new_room();
  for (int i = 0; i < 6; ++i) store(machine, room, play(room, 30));
  const Piece screenshot = piece(Piece::SCREENSHOT, 170 * kSecond, 170 * kSecond, 1000);
  store(machine, room, {screenshot});
  flood(machine, 20 * kMB);
  EXPECT_THAT(kept_on(machine, room), ElementsAre(seconds(120, 180)));
  const std::vector<Piece> left = pieces_on(machine, room.info.id());
  for (const Piece& piece : left) {
    EXPECT_TRUE(piece.kind() == Piece::BUILD || piece.steps().first() >= 120 * kSecond);
  }
  EXPECT_TRUE(serves(machine, left));
  EXPECT_TRUE(serves(machine, screenshot));

  universe.run_for(11min);
  flood(machine, 10 * kMB);
  EXPECT_THAT(kept_on(machine, room), IsEmpty());
}

TEST_F(Evicting, HeldStepsStayListedAfterTheirSessionHasGone) {
  Room room = new_room();
  play(room, 30);
  const Keep request = keep_of(room, play(room, 30));
  store(machine, room, room.pieces, true);
  ASSERT_EQ(ask(machine, request).answer(), Keep::Reply::HELD);
  flood(machine, 20 * kMB);
  EXPECT_THAT(kept_on(machine, room), ElementsAre(seconds(30, 60)));
  EXPECT_EQ(pieces_on(machine, room.info.id(), 55 * kSecond, 56 * kSecond).size(), 5U);
  EXPECT_TRUE(has(machine, request));
}

TEST_F(Evicting, LogsTheStepsThatItTakesFromBetweenAMarkAndTheNewerHistory) {
  Room room = new_room();
  const Keep request = keep_of(room, play(room, 30));
  for (int i = 0; i < 5; ++i) play(room, 30);
  store(machine, room, room.pieces);
  ASSERT_EQ(ask(machine, request).answer(), Keep::Reply::HELD);

  const auto lines = std::make_shared<std::vector<std::string>>();
  log::set_sink([lines, id = room.info.id()](std::string_view line) {
    const std::string event = fmt::format("level=info event=evicted session={} ", to_hex(id));
    if (line.starts_with(event)) lines->emplace_back(line.substr(event.size()));
  });
  log::set_level(log::Level::kInfo);
  const auto line = [](uint64_t from_s, uint64_t to_s) {
    return fmt::format("first={} last={}", from_s * kSecond, to_s * kSecond - 1);
  };

  flood(machine, 20 * kMB);
  EXPECT_THAT(kept_on(machine, room), ElementsAre(seconds(0, 30), seconds(120, 180)));
  EXPECT_THAT(*lines, ElementsAre(line(0, 30), line(30, 60), line(60, 90), line(90, 120)));

  lines->clear();
  store(machine, room, {}, true);
  flood(machine, 20 * kMB);
  EXPECT_THAT(kept_on(machine, room), ElementsAre(seconds(0, 30)));
  EXPECT_THAT(*lines, ElementsAre(line(120, 150), line(150, 180)));
}

// An ended session of three minutes, with a mark at 119 s.
struct MarkedSession : OneRecorder {
  MarkedSession() {
    for (int i = 0; i < 3; ++i) play(room, 30, 400'000);
    mark = keep_of(room, play(room, 30));
    mark.mutable_hold()->mutable_mark()->set_step(119 * kSecond);
    for (int i = 0; i < 2; ++i) play(room, 30);
    store(machine, room, room.pieces, true);
    EXPECT_EQ(keep(machine, mark), Keep::Reply::HELD);
    flood(machine, 20 * kMB);
  }

  Room room = new_room();
  Keep mark;
};

TEST_F(MarkedSession, KeepsItsFirstBaseAndItsLogUpToTheMarkOutsideTheShare) {
  EXPECT_THAT(kept_on(machine, room), ElementsAre(seconds(0, 120)));
  machine.restart();
  flood(machine, 20 * kMB);
  EXPECT_THAT(kept_on(machine, room), ElementsAre(seconds(0, 120)));
  const std::vector<Piece> left = pieces_on(machine, room.info.id());
  EXPECT_EQ(std::ranges::count(left, Piece::BASE, &Piece::kind), 2);
  EXPECT_TRUE(serves(machine, left));
  EXPECT_LT(machine.usage().held_bytes(), 100'000U);
}

TEST_F(MarkedSession, LosesThoseWithItsMark) {
  ask(machine, release_of(mark));
  flood(machine, 1 * kMB);
  EXPECT_THAT(kept_on(machine, room), IsEmpty());
}

TEST_F(MarkedSession, OrOnceOtherMarksNeedTheRoom) {
  for (int i = 0; i < 22; ++i) held_on(machine, 200'000);
  flood(machine, 1 * kMB);
  EXPECT_THAT(kept_on(machine, room), ElementsAre(seconds(90, 120)));
}

// Live sessions' first bases fill the disk.
struct TightDisk : OneRecorder {
  TightDisk() {
    for (int i = 0; i < 60 && !machine.usage().tight(); ++i) {
      Room& room = rooms.emplace_back(new_room());
      last_reply = offer(room, play(room, 10, 200'000));
    }
  }
  protocol::Store::Reply offer(const Room& room, const std::vector<Piece>& pieces) {
    return client.run(object_sender.deliver(machine.address(), store_of(room, pieces)));
  }
  bool serves_log_of(const Room& room) {
    return serves(machine, std::vector(room.pieces.begin() + 2, room.pieces.end()));
  }

  std::vector<Room> rooms;
  protocol::Store::Reply last_reply;
};

TEST_F(TightDisk, PassesOverABaseAndStillTakesItsLogAndMarks) {
  const Room last = rooms.back();
  rooms.pop_back();
  EXPECT_TRUE(last_reply.tight() && last_reply.lacks_base());
  EXPECT_TRUE(serves_log_of(last));
  EXPECT_THAT(machine.usage().trouble(), IsEmpty());
  EXPECT_GT(rooms.size(), 40U);
  for (const Room& room : rooms) EXPECT_TRUE(serves(machine, room.pieces));
  EXPECT_EQ(keep(machine, keep_of(rooms[0], rooms[0].pieces)), Keep::Reply::HELD);

  // Their uplinks have gone quiet, so they give way to one that has not.
  universe.run_for(35s);
  EXPECT_FALSE(offer(last, last.pieces).lacks_base());
  EXPECT_TRUE(serves(machine, last.pieces));
  universe.run_for(11min);
  EXPECT_FALSE(machine.usage().tight());
}

TEST_F(TightDisk, GivesMarksTheirWholeShareAndLosesNoLog) {
  for (int i = 0; i < 22; ++i) held_on(machine, 200'000);
  EXPECT_GT(machine.usage().held_bytes(), machine.usage().share_bytes() / 10 * 9);
  for (const Room& room : rooms) EXPECT_TRUE(serves_log_of(room));
  EXPECT_LE(machine.counter("peak_used_bytes"), 10 * kMB);
}

TEST_F(TightDisk, RefusesAStreamOnlyOnceTheLastWindowsOfLogFillIt) {
  uint64_t taken_bytes = 0;
  std::optional<Cause> refused;
  while (!refused && taken_bytes < 10 * kMB) {
    protocol::Store request = store_of(new_room(), {piece(Piece::LOG, 0, kSecond, 100'000)});
    request.add_objects(content_of(request.pieces(0)));
    refused = refusal(machine, request);
    taken_bytes += 100'000;
  }
  EXPECT_EQ(refused, Cause::kDiskFull);
  EXPECT_GT(taken_bytes, 8 * kMB);
  EXPECT_THAT(machine.usage().trouble(), ::testing::HasSubstr("budget of 10"));
}

TEST_F(Evicting, TakesLaterBasesBeforeTheOneThatAPressWouldHold) {
  Room room = new_room();
  for (int i = 0; i < 4; ++i) play(room, 30, 1500'000);
  protocol::Store request = store_of(room, room.pieces);
  request.set_press_base(0);
  client.run(object_sender.deliver(machine.address(), request));
  for (int i = 0; i < 20; ++i) held_on(machine, 200'000);
  EXPECT_FALSE(serves(machine, room.pieces));
  EXPECT_THAT(kept_on(machine, room), ElementsAre(seconds(0, 120)));
  EXPECT_TRUE(machine.usage().tight());
}

TEST_F(Evicting, APowerLossNeverBringsBackSoMuchThatTheBudgetIsExceeded) {
  for (int round = 0; round < 400; ++round) {
    flood(machine, 50'000);
    sim::Storage worst = machine.storage;
    worst.names.insert(worst.durable_names.begin(), worst.durable_names.end());
    ASSERT_LE(worst.used_bytes(), machine.options.budget_bytes);
  }
  universe.run_for(5s);
  for (const auto& [path, inode] : machine.storage.durable_names)
    EXPECT_TRUE(machine.storage.names.contains(path)) << path << " would come back";
}

TEST_F(Evicting, AnEndedRoomsBacklogTakesOldHistoryButNoLiveRoomsBase) {
  flood(machine, 10 * kMB);
  Room live = new_room();
  store(machine, live, play(live, 20, kMB));
  const Room ended = new_room();
  uint64_t step = 0;
  for (;; ++step) {
    protocol::Store request = store_of(ended, {piece(Piece::LOG, step, step, 100'000)});
    request.set_backlog(true);
    const auto stored = client.run(os::attempt(object_sender.deliver(machine.address(), request)));
    if (stored && step < 200) continue;
    EXPECT_EQ(stored.error().cause(), Cause::kDiskFull);
    break;
  }
  EXPECT_GT(step, 60);
  EXPECT_THAT(kept_on(machine, live), ElementsAre(seconds(0, 20)));
  EXPECT_FALSE(machine.usage().tight());
}

TEST_F(Evicting, MakesRoomForAnObjectOfManySegments) {
  flood(machine, 15 * kMB);
  const Piece build = piece(Piece::BUILD, 0, 0, 4 * kMB);
  store(machine, new_room(), {build});
  EXPECT_TRUE(serves(machine, build));
  EXPECT_LE(machine.counter("peak_used_bytes"), 10 * kMB);
}

TEST(Compacting, MergesTheSmallSegmentsThatRestartsLeave) {
  World world;
  Machine& machine = world.add_machine(1 * kMB);
  Room room = world.new_room();
  for (uint64_t step = 0; step < 300; ++step) {
    const Keep request = world.keep_of(room, {world.piece(Piece::LOG, step, step, 100)});
    ASSERT_EQ(world.keep(machine, request), Keep::Reply::HELD);
    machine.restart();
  }
}

TEST_F(Evicting, ShrinksToABudgetThatWasLowered) {
  const Keep request = held_on(machine);
  flood(machine, 15 * kMB);
  machine.options.budget_bytes = 3 * kMB;
  machine.restart();
  EXPECT_TRUE(eventually([&] { return machine.storage.used_bytes() <= 3 * kMB; }));
  flood(machine, 5 * kMB);
  EXPECT_TRUE(has(machine, request));
}

TEST_F(Evicting, CountsOnceWhatStartsShare) {
  const Piece map = piece(Piece::BASE, 0, 0, 1 * kMB, 10);
  std::vector<Piece> first_runs;
  for (int i = 0; i < 8; ++i) {
    Room room = new_room();
    play(room, 30);
    room.pieces[1] = map;
    first_runs.push_back(room.pieces[2]);
    Keep mark = keep_of(room, play(room, 10));
    mark.mutable_hold()->mutable_mark()->set_step(room.next_step - 1);
    store(machine, room, room.pieces, true);
    ASSERT_EQ(keep(machine, mark), Keep::Reply::HELD);
  }
  flood(machine, 15 * kMB);
  EXPECT_TRUE(serves(machine, first_runs));
}

TEST_F(Evicting, SparesTheStartOfASessionWhoseMarkedStepIsOnlyInItsMark) {
  Room room = new_room();
  const std::vector<Piece> start = play(room, 30);
  std::vector<Piece> window = play(room, 10);
  store(machine, room, room.pieces, true);
  window.push_back(piece(Piece::LOG, room.next_step, room.next_step, 100));
  Keep mark = keep_of(room, window);
  mark.mutable_hold()->mutable_mark()->set_step(room.next_step);
  ASSERT_EQ(keep(machine, mark), Keep::Reply::HELD);
  flood(machine, 15 * kMB);
  EXPECT_TRUE(serves(machine, start));
}

TEST_F(Evicting, LogsTheLogThatHadNoBaseHere) {
  Room room = new_room();
  std::vector<Piece> pieces = play(room, 30);
  std::erase_if(pieces, [](const Piece& each) { return each.kind() == Piece::BASE; });
  store(machine, room, pieces, true);
  const std::string session = "session=" + SessionId(room.info.id()).hex();
  const auto logged = std::make_shared<bool>();
  log::set_sink([=](std::string_view line) {
    *logged = *logged || (line.find("evicted") != line.npos && line.find(session) != line.npos);
  });
  log::set_level(log::Level::kInfo);
  flood(machine, 15 * kMB);
  log::set_level(log::Level::kOff);
  log::set_sink([](std::string_view line) { fmt::print(stderr, "{}", line); });
  EXPECT_TRUE(*logged);
}

TEST_F(Evicting, LogsTheStepsThatFollowABaseForWhichThereWasNoRoom) {
  held_on(machine, 4 * kMB);
  Room room = new_room();
  const auto logged = std::make_shared<std::string>();
  log::set_sink([=](std::string_view line) { *logged += line; });
  log::set_level(log::Level::kInfo);
  const std::vector<Piece> pieces = play(room, 20, 6 * kMB);
  for (const Piece& each : pieces) store(machine, room, {each});
  store(machine, room, play(room, 10));
  log::set_level(log::Level::kOff);
  log::set_sink([](std::string_view line) { fmt::print(stderr, "{}", line); });
  EXPECT_THAT(*logged, ::testing::HasSubstr(" first=0 last=299"));
  EXPECT_THAT(*logged, ::testing::HasSubstr(" first=300 last=599"));
  EXPECT_THAT(*logged, ::testing::Not(::testing::HasSubstr(" last=899")));
}

}  // namespace
}  // namespace tickrec::recorder::testing
