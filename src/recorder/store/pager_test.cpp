#include "protocol/findings.hpp"
#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

using ::testing::ElementsAre;

// A recorder that pages every session out a moment after it has ended.
class PagingWorld : public World {
 public:
  explicit PagingWorld(uint64_t seed = 1, uint64_t budget_bytes = 10 * kMB)
      : World(seed), machine(add_stopped_machine(budget_bytes)) {
    machine.options.paging = {.idle_bytes = 0, .least_stay = 100ms};
    machine.start();
  }

  struct Marked {
    Room room;
    Keep keep;
  };
  // It has two bases, and the second is marked. With `map`, it shares the build and some of each.
  Marked record(const std::optional<Piece>& map = {}) {
    Room room = new_room();
    if (map) room.pieces.front() = *map;
    play(room, 30);
    const std::vector<Piece> window = play(room, 30);
    store(machine, room, room.pieces, true);
    Keep request = keep_of(room, window);
    EXPECT_EQ(keep(machine, request), Keep::Reply::HELD);
    return {std::move(room), std::move(request)};
  }
  void settle() { universe.run_for(3s); }
  size_t files_named(std::string_view part) const {
    return std::ranges::count_if(machine.storage.names, [&](const auto& file) {
      return file.first.string().find(part) != std::string::npos;
    });
  }
  bool has_whole(const Marked& marked) {
    const std::vector<Piece> pieces = pieces_on(machine, marked.room.info.id());
    return has(machine, marked.keep) && pieces.size() == marked.room.pieces.size() &&
           serves(machine, pieces);
  }

  Machine& machine;
};

struct Paging : ::testing::Test, PagingWorld {};

TEST_F(Paging, ChangesNothingThatACallerOrAGatewaySees) {
  const Marked marked = record();
  const protocol::Usage before = machine.usage();
  settle();
  ASSERT_EQ(machine.counter("paged_out_sessions"), 1);
  EXPECT_EQ(machine.usage().held_bytes(), before.held_bytes());
  EXPECT_EQ(view_of(machine).holds.size(), 1);
  EXPECT_THAT(kept_on(machine, marked.room), ElementsAre(seconds(0, 60)));
  EXPECT_TRUE(has_whole(marked));

  const uint64_t written_bytes = machine.counter("written_paging_bytes");
  settle();
  EXPECT_EQ(machine.counter("paged_out_sessions"), 2);
  EXPECT_EQ(machine.counter("written_paging_bytes"), written_bytes) << "a read writes no table";
}

TEST_F(Paging, ARestartListsAllAndPagesInNothing) {
  std::vector<Marked> all;
  while (all.size() < 40) all.push_back(record());
  settle();
  const uint64_t held_bytes = machine.usage().held_bytes();
  EXPECT_GT(files_named(".shelved-"), 40);
  machine.options.copies = 1;  // So that it answers a look-up by itself.
  machine.lose_power();
  view_of(machine) = {};
  settle();
  EXPECT_EQ(machine.usage().held_bytes(), held_bytes);
  EXPECT_EQ(view_of(machine).holds.size(), all.size());
  EXPECT_EQ(view_of(machine).sessions.size(), all.size());

  protocol::WhichHolds question;
  question.add_holds(all[7].keep.hold().id());
  EXPECT_EQ(ask(machine, question).holds_size(), 1);
  protocol::WeighMarks weigh;
  for (const Marked& marked : all) weigh.add_marks(marked.keep.hold().mark().id());
  EXPECT_EQ(ask(machine, weigh).bytes(), held_bytes);
  protocol::Find find;
  *find.mutable_subject() =
      protocol::subject_of(to_hex(all[7].keep.hold().mark().id()), protocol::Subject::MARK);
  EXPECT_EQ(ask(machine, find).findings().matches_size(), 1);
  EXPECT_EQ(machine.counter("paged_in_sessions"), 0);
  for (const Marked& marked : all) EXPECT_TRUE(has_whole(marked));
}

TEST_F(Paging, AFetchNeverSaysThatAPagedObjectIsNotHere) {
  const Marked marked = record();
  settle();
  protocol::Fetch fetch;
  fetch.add_ids(marked.room.pieces.back().objects(0));
  EXPECT_EQ(refusal(machine, fetch), Cause::kUnavailable);
  holds_on(machine, marked.keep);  // As a command of 0.3.0 does first.
  EXPECT_EQ(ask(machine, fetch).objects(0), content_of(marked.room.pieces.back()));
  settle();
  fetch.set_session(marked.room.info.id());
  fetch.add_ids(ObjectId().bytes());
  EXPECT_THAT(ask(machine, fetch).objects(),
              ElementsAre(content_of(marked.room.pieces.back()), ""));
}

TEST_F(Paging, ATableThatCannotBeReadForAWhileCostsNothing) {
  const Marked marked = record();
  settle();
  machine.storage.reads_fail = true;
  protocol::ListHolds question;
  question.set_mark(marked.keep.hold().mark().id());
  EXPECT_TRUE(refusal(machine, question).has_value());
  universe.run_for(1min);
  machine.storage.reads_fail = false;
  settle();
  EXPECT_TRUE(has_whole(marked));
}

TEST_F(Paging, WhatSessionsShareIsStoredAndCountedOnceAndGoesWithTheLast) {
  const Piece map = piece(Piece::BUILD, 0, 0, 500'000, 10);
  std::vector<Marked> all{record(map), record(map)};
  const uint64_t held_bytes = machine.usage().held_bytes();
  settle();
  machine.lose_power();
  EXPECT_EQ(machine.usage().held_bytes(), held_bytes);
  all.push_back(record(map));
  EXPECT_LT(machine.counter("written_checkpoints_bytes") + machine.counter("written_builds_bytes"),
            100'000);
  settle();
  for (const Marked& marked : all) {
    EXPECT_TRUE(has_whole(marked));
    ask(machine, release_of(marked.keep));
    settle();
  }
  EXPECT_EQ(machine.usage().held_bytes(), 0);
}

TEST_F(Paging, AMarkOnAnotherSessionsPagedObjectsOutlastsAPowerCut) {
  const Marked first = record();
  for (int more = 0; more < 3; ++more) record();
  settle();
  holds_on(machine, first.keep);
  const Keep borrowing = keep_of(new_room(), first.room.pieces);
  ASSERT_EQ(ask(machine, borrowing).answer(), Keep::Reply::HELD);
  machine.crash();
  machine.storage = machine.storage.durable_copy();
  machine.start();
  EXPECT_TRUE(has(machine, borrowing));
}

TEST_F(Paging, WhatComesAfterATableOutlastsAPowerCut) {
  Marked marked = record();
  settle();
  protocol::Store late = store_of(marked.room, play(marked.room, 30));
  *late.mutable_to_sync() = late.pieces();
  late.set_awaits_sync(true);
  EXPECT_EQ(client.run(object_sender.deliver(machine.address(), late)).synced(),
            late.pieces_size());
  const Keep second = keep_of(marked.room, marked.room.pieces);
  ASSERT_EQ(keep(machine, second), Keep::Reply::HELD);
  machine.crash();
  machine.storage = machine.storage.durable_copy();
  machine.start();
  EXPECT_TRUE(has(machine, second));
  EXPECT_TRUE(has_whole(marked));
}

TEST_F(Paging, APurgeEndsAPagedCopyAtOnceAndForGood) {
  const Marked marked = record();
  settle();
  ask(machine, release_of(marked.keep));
  machine.lose_power();
  EXPECT_EQ(holds_on(machine, marked.keep).holds_size(), 0);
  EXPECT_EQ(keep(machine, marked.keep), Keep::Reply::ENDED);
  settle();
  EXPECT_EQ(machine.usage().held_bytes(), 0);
  EXPECT_TRUE(view_of(machine).holds.empty());
}

TEST_F(Paging, APurgeOfPagedMarksMakesRoomForTheVeryNextPress) {
  std::vector<Keep> held;
  for (Keep next = new_keep(); keep(machine, next) == Keep::Reply::HELD; next = new_keep())
    held.push_back(next);
  settle();
  protocol::Append purge = release_of(held.front());
  for (const Keep& one : held) purge.add_tombstones()->set_mark(one.hold().mark().id());
  ask(machine, purge);
  EXPECT_EQ(keep(machine, new_keep(2 * kMB)), Keep::Reply::HELD);
}

TEST_F(Paging, TheOldestHistoryIsEvictedFirstAndMarksAreCompactedAroundIt) {
  std::vector<Marked> marked;
  std::vector<Room> rooms;
  for (int count = 0; count < 400; ++count) {
    if (count % 20 == 0) marked.push_back(record());
    Room& room = rooms.emplace_back(new_room());
    store(machine, room, play(room, 30), true);
    universe.run_for(200ms);
  }
  settle();
  const auto is_kept = [&](const Room& room) {
    return !pieces_on(machine, room.info.id()).empty();
  };
  EXPECT_FALSE(is_kept(rooms.front()));
  EXPECT_TRUE(std::ranges::is_partitioned(rooms, std::not_fn(is_kept)));
  EXPECT_GT(std::ranges::count_if(rooms, is_kept), 80);
  EXPECT_GT(machine.counter("written_compaction_bytes"), 0);
  EXPECT_LE(machine.storage.peak_bytes, machine.options.budget_bytes);
  machine.lose_power();
  for (const Marked& one : marked) EXPECT_TRUE(has(machine, one.keep));
  EXPECT_EQ(machine.counter("lost_objects"), 0);
}

TEST_F(Paging, TheScrubFindsRotInAPagedCopyAndInWhatItShares) {
  const Piece map = piece(Piece::BUILD, 0, 0, 50'000, 2);
  const Marked alone = record();
  const std::array sharing{record(map), record(map)};
  settle();
  ASSERT_EQ(machine.rot(content_of(alone.room.pieces.back())), 1);
  ASSERT_EQ(machine.rot(content_of(map)), 1);
  for (const Marked& marked : {alone, sharing[0], sharing[1]}) {
    EXPECT_TRUE(
        eventually([&] { return view_of(machine).holds.at(marked.keep.hold().id()).damaged(); }));
  }
  for (const Marked& marked : {alone, sharing[0], sharing[1]})
    ASSERT_EQ(keep(machine, marked.keep), Keep::Reply::HELD);
  machine.lose_power();
  for (const Marked& marked : {alone, sharing[0], sharing[1]})
    EXPECT_TRUE(has(machine, marked.keep));
}

TEST_F(Paging, ADamagedTableRetractsItsCopiesAndTheyCanBeRepaired) {
  Marked marked = record();
  const Marked other = record();
  settle();
  ASSERT_GT(machine.rot(marked.keep.hold().id()), 1);
  EXPECT_TRUE(
      eventually([&] { return !view_of(machine).holds.contains(marked.keep.hold().id()); }));
  marked.keep.set_repair(true);
  ASSERT_EQ(keep(machine, marked.keep), Keep::Reply::HELD);
  machine.lose_power();
  EXPECT_TRUE(has(machine, marked.keep));
  EXPECT_TRUE(has_whole(other));
}

TEST(PagingCrashes, NoStageOfAMigrationLosesAnything) {
  for (const bool power_too : {false, true}) {
    bool is_done = false;
    for (int stage = 0; !is_done && !::testing::Test::HasFailure(); stage += 1 + stage / 40) {
      SCOPED_TRACE(fmt::format("stage {}, power {}", stage, power_too));
      PagingWorld world(stage);
      Machine& machine = world.machine;
      const PagingOptions eager = std::exchange(machine.options.paging, {});
      machine.restart();
      const Piece map = world.piece(Piece::BUILD, 0, 0, 50'000, 2);
      const std::array all{world.record(map), world.record(map), world.record()};
      world.settle();
      machine.options.paging = eager;
      machine.restart();
      for (int event = 0; event < stage; ++event) world.universe.scheduler.advance(os::kNever);
      is_done =
          machine.counter("paged_out_sessions") == all.size() && world.files_named(".shelved-") > 3;
      power_too ? machine.lose_power() : machine.restart();
      for (const auto& marked : all) EXPECT_TRUE(world.has_whole(marked));
    }
  }
}

// Marks, purges and late pieces of old sessions, on a full disk that also fails.
class PagingChurn : public PagingWorld {
 public:
  explicit PagingChurn(uint64_t seed) : PagingWorld(seed, 2 * kMB) {}

  void act() {
    const uint64_t choice = universe.random().below(100);
    if (choice < 35 || rooms_.empty()) {
      Room& room = rooms_.emplace_back(new_room());
      if (universe.random().chance(0.7)) room.pieces.front() = maps_[universe.random().below(2)];
      stream(room);
    } else if (choice < 45) {
      stream(some_room());
    } else if (choice < 62) {
      mark(some_room());
    } else if (choice < 76) {
      purge();
    } else if (choice < 79) {
      machine.storage.syncs_to_fail = 1;
    } else if (choice < 94) {
      universe.run_for(universe.random().up_to(choice < 88 ? 30ms : 3s));
    } else {
      choice < 98 ? machine.lose_power() : machine.restart();
    }
    EXPECT_LE(machine.storage.used_bytes(), machine.usage().used_bytes());
    EXPECT_LE(machine.storage.peak_bytes, machine.options.budget_bytes);
    paged_in_ = std::max(paged_in_, machine.counter("paged_in_sessions"));
  }

  void check_promises() {
    machine.storage.syncs_to_fail = 0;
    machine.lose_power();
    for (const Keep& request : held_) EXPECT_TRUE(has(machine, request));
    for (const Keep& request : purged_) EXPECT_EQ(keep(machine, request), Keep::Reply::ENDED);
    for (const Room& room : rooms_) {
      protocol::Fetch fetch;
      fetch.set_session(room.info.id());
      for (const Piece& piece : pieces_on(machine, room.info.id()))
        fetch.mutable_ids()->MergeFrom(piece.objects());
      EXPECT_THAT(ask(machine, fetch).objects(), ::testing::Each(::testing::Ne("")));
    }
    settle();
    for (const Keep& request : held_)
      EXPECT_TRUE(view_of(machine).holds.contains(request.hold().id()));
    for (const auto& [id, entry] : view_of(machine).holds) {
      Keep request;
      *request.mutable_hold() = entry.hold();
      EXPECT_FALSE(entry.damaged());
      purged_.push_back(request);
    }
    for (const Keep& request : purged_) ask(machine, release_of(request));
    universe.run_for(1min);
    EXPECT_EQ(machine.usage().all_held_bytes(), 0) << "every count comes back to nothing";
    EXPECT_GT(paged_in_, 0);
  }

 private:
  Room& some_room() {
    return rooms_[rooms_.size() - 1 - universe.random().below(std::min<size_t>(rooms_.size(), 30))];
  }
  void stream(Room& room) {
    protocol::Store request =
        store_of(room, play(room, 30, 1000 + universe.random().below(60'000)));
    request.set_ended(true);
    client.run(os::attempt(object_sender.deliver(machine.address(), request)));
  }
  void mark(const Room& room) {
    const Keep request = keep_of(room, room.pieces);
    auto outcome = client.run(os::attempt(object_sender.deliver(machine.address(), request)));
    if (outcome && outcome->answer() == Keep::Reply::HELD) held_.push_back(request);
  }
  void purge() {
    if (held_.empty()) return;
    const auto chosen = held_.begin() + static_cast<int>(universe.random().below(held_.size()));
    if (!refusal(machine, release_of(*chosen))) purged_.push_back(*chosen);
    held_.erase(chosen);
  }

  const std::array<Piece, 2> maps_{piece(Piece::BUILD, 0, 0, 30'000, 3),
                                   piece(Piece::BUILD, 0, 0, 30'000, 3)};
  std::deque<Room> rooms_;
  std::vector<Keep> held_;
  std::vector<Keep> purged_;
  uint64_t paged_in_ = 0;
};

TEST(PagingCrashes, ChurnOnAFullAndFailingDiskBreaksNoPromise) {
  for (uint64_t seed = 1; seed <= 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    PagingChurn churn(seed);
    for (int i = 0; i < 500; ++i) churn.act();
    churn.check_promises();
  }
}

}  // namespace
}  // namespace tickrec::recorder::testing
