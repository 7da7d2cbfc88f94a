#include "sdk/capture/working_set.hpp"

#include <gmock/gmock.h>

#include "sdk/capture/capture.hpp"
#include "sdk/capture/scratch_world.hpp"
#include "sdk/capture/test_writer.hpp"

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPages = 4000;  // More than may be open.
constexpr size_t kHotPages = 600;

// A sanitizer would add page faults of its own.
__attribute__((no_sanitize("address", "thread"))) void write_each_page(std::span<char> bytes) {
  volatile char* const start = bytes.data();
  for (size_t at = 0; at < bytes.size(); at += kPageBytes) start[at] = 1;
}

// A room whose marks are dear. Like a game, it leaves none in a step that needs none.
class LongSteps {
  Bell scanned_;

 public:
  explicit LongSteps(uint64_t seed, size_t pages = kPages)
      : world(pages * kPageBytes, 2 * pages * kPageBytes), random_(seed) {
    game::cards::map_table();
  }

  size_t below(size_t limit) { return random_() % limit; }
  size_t pages() const { return world.memory().pages(); }
  StateHash truth() const { return hash_from_scratch(world.bytes()); }

  void write(size_t page, char more = 1) {
    volatile char& byte = world.bytes()[page * kPageBytes + below(kPageBytes)];
    if (has_marks_) game::cards::mark(reinterpret_cast<uint64_t>(&byte), 1);
    byte = static_cast<char>(byte + more);
  }
  void write_as_usual() {
    for (size_t page = 0; page < kHotPages; ++page) write(2 * page);
    for (int count = 0; count < 20; ++count) write(below(pages()), static_cast<char>(below(2)));
  }
  void write_all() {
    for (size_t page = 0; page < pages(); ++page) write(page);
  }
  void grow(size_t more) {
    world.grow((pages() + more) * kPageBytes);
    capture.grow(pages());
  }

  std::optional<StateHash> run(const std::function<void()>& game) {
    has_marks_ = capture.needs_marks();
    if (!has_marks_) game::cards::mark_unseen();
    capture.begin_step();
    game();
    ++step_;
    return capture.end_step({.by_marks = has_marks_ ? marks_cost : 0s,
                             .outlasted_marks_at = has_marks_ && outlasts_marks ? 5ms : 0ms,
                             .game = game_time});
  }
  void check(const std::function<void()>& game) {
    const std::optional<StateHash> at_once = run(game);
    const auto is_scanned = [&] { return capture_feed->hash_of(step_).has_value(); };
    ASSERT_TRUE(at_once || scanned_.wait_until(is_scanned, 10min));
    ASSERT_EQ(at_once ? at_once : capture.settle(), truth());
  }
  // Returns whether it came to need none.
  bool play_until_marks_go(int most_steps = 200) {
    for (int step = 0; step < most_steps && capture.needs_marks(); ++step) play(1);
    return !capture.needs_marks();
  }
  void play(int steps) {
    for (int step = 0; step < steps; ++step) check([&] { write_as_usual(); });
  }
  size_t protected_pages() const {
    size_t count = pages();
    PageMap map(world.bytes());
    for (const PageMap::Run& run : map.written(PageMap::Then::kLeaveOpen))
      count -= run.end - run.first;
    return count;
  }

  Duration marks_cost = 600us;
  bool outlasts_marks = false;
  Duration game_time = 8ms;
  ScratchWorld world;
  std::unique_ptr<CaptureFeed> capture_feed = std::make_unique<CaptureFeed>();
  Capture capture{world.memory(), Step(), *capture_feed, Tracking::kMarks,
                  [this](Step) { scanned_.ring(); }};

 private:
  std::mt19937_64 random_;
  bool has_marks_ = true;
  Step step_;
};

class WorkingSetTest : public testing::Test {
 protected:
  void SetUp() override {
    if (const auto why = why_tracking_is_unavailable()) GTEST_SKIP() << *why;
  }

  // A room that finds page faults very slow as it opens keeps its marks, so this may open several.
  // It returns once the room protects a good part of its world.
  LongSteps& open_without_marks() {
    for (int tries = 0; tries < 100; ++tries) {
      LongSteps& room = room_.emplace(++seed_);
      room.outlasts_marks = true;
      if (!room.play_until_marks_go()) continue;
      room.play(40);
      while (room.protected_pages() < 1000 && !room.capture.needs_marks()) room.play(1);
      if (!room.capture.needs_marks()) return room;
    }
    throw std::runtime_error("no room left its marks");
  }

  std::optional<LongSteps> room_;
  uint64_t seed_ = 0;
};

TEST_F(WorkingSetTest, ASweepKeepsMarksThatCostLessThanItsFaultsWould) {
  LongSteps room(1);
  for (size_t next = 0; next < 3 * kPages;) {
    room.check([&] {
      for (int count = 0; count < 120; ++count) room.write(next++ % kPages);
    });
    ASSERT_TRUE(room.capture.needs_marks());
  }
}

// Idle time of every length, so that scans and protection are cut off at random places.
TEST_F(WorkingSetTest, AnyHashThatItGivesEqualsOneFromScratch) {
  for (int rooms = 0; rooms < 6; ++rooms) {
    LongSteps& room = open_without_marks();
    for (int step = 0; step < 300; ++step) {
      StateHash truth{};
      std::optional<StateHash> hash = room.run([&] {
        const size_t choice = room.below(100);
        if (choice == 0) room.write_all();
        if (choice < 4) room.grow(kBlockPages);
        if (choice < 90) room.write_as_usual();
        if (choice % 10 == 1) room.write(room.pages() - 1);
        truth = room.truth();
      });
      if (room.below(2) == 0) std::this_thread::sleep_for(room.below(600) * 1us);
      if (!hash) hash = room.capture.settle(Deadline(room.below(3) * 200us));
      ASSERT_EQ(hash.value_or(truth), truth) << "seed " << seed_ << ", step " << step;
    }
    EXPECT_EQ(room.capture.settle(), room.truth());
    EXPECT_TRUE(room.capture.follows_marks()) << "the audit found a missed write";
  }
}

TEST_F(WorkingSetTest, EveryStepIsHashedWithNoIdleTime) {
  LongSteps& room = open_without_marks();
  for (int step = 0; step < 500; ++step) {
    StateHash truth{};
    const std::optional<StateHash> at_once = room.run([&] {
      room.write_as_usual();
      truth = room.truth();
    });
    ASSERT_EQ(at_once ? at_once : room.capture.catch_up(), truth) << step;
  }
  EXPECT_FALSE(room.capture.needs_marks());
}

TEST_F(WorkingSetTest, ARewriteCausesFewFaults) {
  LongSteps& room = open_without_marks();
  int64_t faults = 0;
  room.check([&] {
    faults = -FaultAlarm::faults();
    room.write_all();
    faults += FaultAlarm::faults();
  });
  EXPECT_LT(faults, 400);  // 1.2 ms of them.
}

TEST_F(WorkingSetTest, ARewriteEscapesAndMarksTakeOverForAWhile) {
  LongSteps& room = open_without_marks();
  room.check([&] { room.write_all(); });
  EXPECT_EQ(room.capture.escapes(), 1U);
  EXPECT_FALSE(room.play_until_marks_go(10));
  EXPECT_TRUE(room.play_until_marks_go());
}

TEST_F(WorkingSetTest, AStepThatGrowsAndFillsItsWorldDoesNotEscapeAndNeedsNoIdleTime) {
  LongSteps& room = open_without_marks();
  std::optional<StateHash> hash = room.run([&] {
    room.grow(1600);
    write_each_page(room.world.bytes().subspan(kPages * kPageBytes));
    room.write_as_usual();
  });
  if (!hash) hash = room.capture.catch_up();
  EXPECT_EQ(room.capture.escapes(), 0U);
  EXPECT_EQ(hash, room.truth());
  room.check([&] { room.write_as_usual(); });
}

TEST_F(WorkingSetTest, AfterGrowthThatIsNotUsedARewriteStillCausesFewFaults) {
  LongSteps& room = open_without_marks();
  int64_t faults = 0;
  room.check([&] {
    room.grow(1600);
    faults = -FaultAlarm::faults();
    for (size_t page = 0; page < kPages; ++page) room.write(page);
    faults += FaultAlarm::faults();
  });
  EXPECT_LT(faults, 400);
  EXPECT_EQ(room.capture.escapes(), 1U);
}

TEST_F(WorkingSetTest, MarksComeBackWhenTooManyPagesAreOpen) {
  LongSteps& room = open_without_marks();
  for (size_t hot = 2 * kHotPages; hot < 2 * kPages && !room.capture.needs_marks(); hot += 20) {
    room.check([&] {
      for (size_t page = 0; page < std::min(hot, kPages); page += page < 2 * kHotPages ? 2 : 1)
        room.write(page);
    });
  }
  EXPECT_TRUE(room.capture.needs_marks());
  EXPECT_EQ(room.capture.escapes(), 0U);
  room.check([&] { room.write_as_usual(); });
}

TEST_F(WorkingSetTest, ShortStepsKeepTheirMarks) {
  LongSteps& room = room_.emplace(1);
  room.marks_cost = 100us;
  EXPECT_FALSE(room.play_until_marks_go());
}

TEST_F(WorkingSetTest, ScatteredWritesKeepTheirMarksAndCauseNoFaults) {
  LongSteps& room = room_.emplace(1);
  for (int step = 0; step < 100; ++step) {
    room.check([&] {
      for (int count = 0; count < 1000; ++count) room.write(room.below(kPages));
    });
    ASSERT_TRUE(room.capture.needs_marks());
  }
  EXPECT_EQ(room.capture.escapes(), 0U);
}

TEST_F(WorkingSetTest, WithIdleTimeItProtectsNoMoreThanItCanLift) {
  LongSteps& room = open_without_marks();
  room.check([&] { room.grow(kPages); });  // Small pages, which cost the most.
  for (int step = 0; step < 60; ++step) {
    room.play(1);
    ASSERT_FALSE(room.capture.needs_marks());
    ASSERT_LE(room.capture.lift_time(), WorkingSet::kMostLift);
  }
  EXPECT_LT(room.protected_pages(), room.pages() - kPages / 2);
}

TEST_F(WorkingSetTest, OnAFullCoreItProtectsMoreAndThenLessAgain) {
  LongSteps& room = open_without_marks();
  room.check([&] { room.grow(kPages); });
  for (int step = 0; step < 20; ++step) {
    room.capture.note_wait();
    room.play(1);
  }
  EXPECT_FALSE(room.capture.has_idle_time());
  EXPECT_GT(room.capture.lift_time(), WorkingSet::kMostLift);
  room.play(100);
  EXPECT_TRUE(room.capture.has_idle_time());
  EXPECT_LE(room.capture.lift_time(), WorkingSet::kMostLift);
}

TEST_F(WorkingSetTest, OnAFullCoreMarksGoOnUntilTheWorldIsProtected) {
  LongSteps room(1);
  while (room.capture.has_idle_time()) {
    room.capture.note_wait();
    room.capture.begin_step();
    room.capture.end_step();
    room.capture.settle();
  }
  for (int step = 0; step < 30; ++step) {
    const bool had_marks = room.capture.needs_marks();
    const size_t open_pages = room.pages() - room.protected_pages();
    ASSERT_TRUE(had_marks || open_pages < kPages * 3 / 4) << "step " << step;
    room.run([&] { room.write_as_usual(); });
    ASSERT_EQ(room.capture.settle(), room.truth());
  }
}

TEST_F(WorkingSetTest, ItEndsOnceStepsAreShortIfItLeavesPartOfTheWorldOpen) {
  LongSteps& room = open_without_marks();
  room.check([&] { room.grow(kPages); });
  room.play(300);
  EXPECT_FALSE(room.capture.needs_marks());
  room.outlasts_marks = false;
  room.marks_cost = 100us;
  room.game_time = 1ms;
  room.play(300);
  EXPECT_TRUE(room.capture.needs_marks());
}

TEST_F(WorkingSetTest, AWorldThatWouldMostlyStayOpenKeepsItsMarks) {
  LongSteps& room = room_.emplace(1, 20'000);
  room.check([&] { room.write_all(); });
  room.outlasts_marks = true;
  EXPECT_FALSE(room.play_until_marks_go(10));
}

}  // namespace
}  // namespace tickrec::capture
