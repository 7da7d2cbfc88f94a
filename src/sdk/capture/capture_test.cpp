#include "sdk/capture/capture.hpp"

#include <gmock/gmock.h>
#include <seccomp.h>
#include <sys/resource.h>

#include "sdk/capture/bytes_processed.hpp"
#include "sdk/capture/scratch_world.hpp"
#include "sdk/capture/test_writer.hpp"

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;

// A world under capture. Where the kernel forbids tracking, it is scanned.
struct Captured {
  explicit Captured(size_t pages, Tracking tracking = Tracking::kAutomatic, size_t most_pages = 0)
      : world(pages * kPageBytes, most_pages * kPageBytes),
        capture(world.memory(), step, *capture_feed, tracking, [this](Step) { scanned.ring(); }) {}

  std::optional<StateHash> run(const std::function<void()>& game) {
    capture.begin_step();
    game();
    ++step;
    return capture.end_step();
  }
  // Runs a step, and expects its hash to be right.
  void check(const std::function<void()>& game) {
    const std::optional<StateHash> at_once = run(game);
    ASSERT_EQ(at_once ? at_once : capture.settle(), truth()) << "step " << step.number();
  }
  void grow(size_t more_pages) {
    world.grow(world.bytes().size() + more_pages * kPageBytes);
    capture.grow(world.memory().pages());
  }
  void wait_for_idle_scan() {
    ASSERT_TRUE(scanned.wait_until([&] { return capture_feed->hash_of(step).has_value(); }, 10min));
  }
  StateHash truth() const { return hash_from_scratch(world.bytes()); }

  Step step;
  Bell scanned;
  std::unique_ptr<CaptureFeed> capture_feed = std::make_unique<CaptureFeed>();
  ScratchWorld world;
  Capture capture;
  TestWriter writer{world.bytes(), world.bytes().size()};
};

// Slow page faults or a lack of huge pages leave part of a world out of tracking's reach, and no
// step is light there. So this halves the world until all of it is protected. It returns nothing
// where writes are not tracked.
std::unique_ptr<Captured> room_tracked_whole(size_t most_pages) {
  for (size_t pages = most_pages;; pages /= 2) {
    auto room = std::make_unique<Captured>(pages);
    if (!room->capture.tracks_writes()) return nullptr;
    if (PageMap(room->world.bytes()).written(PageMap::Then::kLeaveOpen).empty()) return room;
  }
}

class CaptureTest : public testing::TestWithParam<Tracking> {};
INSTANTIATE_TEST_SUITE_P(Trackers, CaptureTest,
                         testing::Values(Tracking::kMarks, Tracking::kAutomatic, Tracking::kScan));

// Idle time of every length, from none on, so that scans are cut off at random places.
TEST_P(CaptureTest, AnyHashThatItGivesEqualsOneFromScratch) {
  for (const size_t pages : {1, 74, 129, 1000, 2561}) {
    Captured room(pages, GetParam());
    for (int count = 0; count < 300; ++count) {
      std::optional<StateHash> hash = room.run([&] { room.writer.step(); });
      const size_t idle = room.writer.below(4);
      if (idle == 1) std::this_thread::sleep_for(room.writer.below(600) * 1us);
      if (idle == 2) room.wait_for_idle_scan();
      const std::optional<StateHash> posted = room.capture_feed->hash_of(room.step);
      if (!hash) hash = room.capture.settle(Deadline(room.writer.below(2) * 100us));

      const StateHash truth = room.truth();
      ASSERT_EQ(hash.value_or(truth), truth) << pages << " pages, step " << count;
      ASSERT_TRUE(!posted || posted == hash) << pages << " pages, step " << count;
    }
    EXPECT_EQ(room.capture.settle(), room.truth());
  }
}

// New pages are written at once, or in a later step, whether or not they have been hashed by then.
TEST_P(CaptureTest, AnyHashOfAGrowingWorldEqualsOneFromScratch) {
  constexpr size_t kSteps = 200;
  constexpr size_t kMostGrowth = 30;
  Captured room(200, GetParam(), 200 + kSteps * kMostGrowth);
  for (size_t count = 0; count < kSteps; ++count) {
    room.capture.begin_step();
    room.grow(room.writer.below(kMostGrowth));
    TestWriter newest(room.world.bytes().last(100 * kPageBytes), count);
    count % 8 == 0 ? newest.step() : newest.scatter(newest.below(30));
    std::optional<StateHash> hash = room.capture.end_step({.by_marks = room.writer.below(2) * 2ms});
    if (room.writer.below(2) == 0) std::this_thread::sleep_for(room.writer.below(600) * 1us);
    if (!hash) hash = room.capture.settle(Deadline(room.writer.below(2) * 100us));
    ASSERT_EQ(hash.value_or(room.truth()), room.truth()) << "step " << count;
  }
  EXPECT_EQ(room.capture.settle(), room.truth());
}

TEST_P(CaptureTest, IdleTimeAloneHashesAHeavyStep) {
  Captured room(4096, GetParam());
  for (int count = 0; count < 10; ++count) {
    room.run([&] { room.writer.scatter(3000); });
    room.wait_for_idle_scan();
    EXPECT_EQ(room.capture.settle(Deadline(0us)), room.truth());
  }
}

// No scanner is waited for, and no clock decides: hashing this much always fits.
TEST(Capture, AMarkedStepThatHadNoTimeToHashIsHashedBeforeTheNext) {
  Captured room(256, Tracking::kMarks);
  for (int count = 0; count < 1000; ++count) {
    room.capture.begin_step();
    room.writer.scatter(200);
    ASSERT_EQ(room.capture.end_step({.by_marks = 2ms}), std::nullopt);
    ASSERT_EQ(room.capture.catch_up(), room.truth()) << "step " << count;
  }
}

TEST(Capture, ScatteredWritesSoonCostLessThanHalfOfTheirPages) {
  constexpr size_t kWrites = 300;
  Captured room(2000, Tracking::kMarks);
  uint64_t least = UINT64_MAX;
  for (int count = 0; count < 100'000 && least > kWrites * kPageBytes / 2; ++count) {
    const uint64_t before = bytes_processed;
    const bool is_hashed = room.run([&] { room.writer.scatter(kWrites); }).has_value();
    if (is_hashed) least = std::min(least, bytes_processed - before);
    ASSERT_EQ(room.capture.settle(), room.truth()) << "step " << count;
  }
  EXPECT_LE(least, kWrites * kPageBytes / 2);
}

TEST(Capture, AHeavyRoomsFirstStepReadsNoWholePages) {
  constexpr size_t kWrites = 300;
  Captured room(2000, Tracking::kMarks);
  const uint64_t before = bytes_processed;
  const std::optional<StateHash> at_once = room.run([&] { room.writer.scatter(kWrites); });
  const std::optional<StateHash> hash = at_once ? at_once : room.capture.settle();
  EXPECT_LE(bytes_processed - before, kWrites * kPageBytes * 2 / 3);
  EXPECT_EQ(hash, room.truth());
}

// Its first sums are given up at some step, and made again.
TEST(Capture, ARoomThatTurnsHeavyAtAnyAgeKeepsItsHashes) {
  for (int light_steps = 60; light_steps < 68; ++light_steps) {
    Captured room(2000, Tracking::kMarks);
    for (int step = 0; step < light_steps + 20; ++step)
      room.check([&] { room.writer.scatter(step < light_steps ? 5 : 300); });
  }
}

TEST(PageHashes, PagesThatEveryStepWritesDoNotStarveTheRest) {
  constexpr size_t kPages = 80 * kBlockPages;
  const ScratchWorld world(kPages * kPageBytes);
  const auto capture_feed = std::make_unique<CaptureFeed>();
  PageHashes hashes(world.bytes(), *capture_feed, [](Step) {});
  for (int count = 0; count < 100'000 && hashes.stale(hashes.blocks() - 1) != 0; ++count) {
    hashes.mark_stale(0, kPages / 2);
    hashes.refresh(Deadline(50us));
  }
  EXPECT_EQ(hashes.stale(hashes.blocks() - 1), 0U);
}

// Steps begin at once, so a scanner is often still summing up a block as the next one writes it.
TEST(Capture, ScatteredWritesHaveTrueHashesWhereverTheirScansAreCutOff) {
  Captured room(1000, Tracking::kMarks);
  for (int count = 0; count < 5000; ++count) {
    room.capture.begin_step();
    room.writer.scatter(600);
    if (room.capture.end_step({.by_marks = 2ms})) continue;
    const Clock::time_point next = Clock::now() + room.writer.below(300) * 1us;
    while (Clock::now() < next) continue;
    if (count % 10 != 9) continue;
    ASSERT_EQ(room.capture.settle(), room.truth()) << "step " << count;
  }
  EXPECT_TRUE(room.capture.follows_marks()) << "the audit found a wrong hash";
}

// A scanner that is late with a block must not meet another there in the next scan.
TEST(PageHashes, ScannersThatAreCutOffDoNotSpoilEachOthersOffers) {
  const ScratchWorld world(100 * limits::kMiB);
  const auto capture_feed = std::make_unique<CaptureFeed>();
  PageHashes hashes(world.bytes(), *capture_feed, [](Step) {});
  TestWriter writer(world.bytes(), 1);
  hashes.refresh({});
  for (int count = 0; count < 3000; ++count) {
    const size_t pages = 8 * kBlockPages;
    for (size_t page = 0; page < pages; ++page) ++world.bytes()[page * kPageBytes];
    hashes.mark_stale(0, pages);
    hashes.refresh(Deadline(writer.below(50) * 1us));  // The scan starts where this stops.
    hashes.start_scan(Step(count));
    std::this_thread::sleep_for(writer.below(100) * 1us);
    hashes.end_scan();
    if (count % 100 != 99) continue;
    hashes.refresh({});
    ASSERT_EQ(hashes.hash(), hash_from_scratch(world.bytes())) << "step " << count;
  }
}

// Each step begins at about the time when the last one's pages are being protected again.
TEST(Capture, NoWriteIsHiddenByProtectionThatRunsIntoTheStep) {
  Captured room(256);
  for (int count = 0; count < 5000; ++count) {
    StateHash truth{};
    const std::optional<StateHash> at_once = room.run([&] {
      room.writer.scatter(30);
      truth = room.truth();
    });
    ASSERT_EQ(at_once ? at_once : room.capture.settle(), truth) << "step " << count;
    const Clock::time_point next = Clock::now() + room.writer.below(100) * 1us;
    while (Clock::now() < next) continue;
  }
}

TEST(Capture, HashesAWorldThatIsTooLargeToTrackWhole) {
  Captured room(200 * limits::kMiB / kPageBytes + 3);
  for (const size_t writes : {3, 5000, 3, 3, 3}) {
    room.check([&] { room.writer.scatter(writes); });
  }
}

// The bound on time is a bound on page faults, which can be counted on any machine.
TEST(Capture, RewritingTheWholeWorldCausesFewFaults) {
  Captured room(10'000);
  const int64_t before = FaultAlarm::faults();
  room.check([&] { std::ranges::fill(room.world.bytes(), 7); });
  EXPECT_LT(FaultAlarm::faults() - before, 600);
  EXPECT_EQ(room.capture.escapes(), room.capture.tracks_writes() ? 1 : 0);
}

TEST(Capture, HashingGrowthThatIsNotWrittenCausesFewFaults) {
  Captured room(1000, Tracking::kMarks, 3000);
  // Earlier tests may have left marks at these addresses.
  WriteMarks({room.world.bytes().data(), room.world.memory().capacity()}).forget();
  rusage before{}, after{};
  getrusage(RUSAGE_SELF, &before);
  std::optional<StateHash> hash = room.run([&] { room.grow(2000); });
  if (!hash) hash = room.capture.catch_up();
  getrusage(RUSAGE_SELF, &after);
  EXPECT_LT(after.ru_minflt - before.ru_minflt, 200);
  EXPECT_EQ(hash, room.truth());
}

TEST(Capture, EveryRewriteIsHashedWithNoIdleTime) {
  for (const Tracking tracking : {Tracking::kMarks, Tracking::kAutomatic, Tracking::kScan}) {
    Captured room(10'000, tracking);
    for (char fill = 1; fill < 20; ++fill) {
      StateHash truth{};
      const std::optional<StateHash> at_once = room.run([&] {
        game::cards::mark_unseen();
        std::ranges::fill(room.world.bytes(), fill);
        truth = room.truth();
      });
      ASSERT_EQ(at_once ? at_once : room.capture.catch_up(), truth);
    }
  }
}

TEST(Capture, TheBoundHoldsOnAnotherThreadThatBlocksSignals) {
  Captured room(10'000);
  start_thread("tick", [&](const std::stop_token&) {
    room.check([&] { std::ranges::fill(room.world.bytes(), 7); });
  }).join();
  EXPECT_EQ(room.capture.escapes(), room.capture.tracks_writes() ? 1 : 0);
}

TEST(Capture, TrackingResumesAfterAHeavyStep) {
  const auto room = room_tracked_whole(4096);
  if (!room) GTEST_SKIP() << "writes are not tracked";
  room->check([&] { room->writer.scatter(5000); });
  bool hashed_at_once = false;
  for (int count = 0; count < 1000 && !hashed_at_once; ++count) {
    hashed_at_once = room->run([&] { room->writer.scatter(2); }).has_value();
    room->wait_for_idle_scan();
    room->capture.settle();
  }
  EXPECT_TRUE(hashed_at_once);
}

TEST(Capture, ALightRoomWithNoIdleTimeRecoversFromAHeavyStep) {
  const auto room = room_tracked_whole(10'000);
  if (!room) GTEST_SKIP() << "writes are not tracked";
  room->run([&] { room->writer.scatter(5000); });
  bool hashed_at_once = false;
  for (int count = 0; count < 1000 && !hashed_at_once; ++count) {
    room->capture.settle(Deadline(Capture::kCatchUp));
    hashed_at_once = room->run([&] { room->writer.scatter(2); }).has_value();
  }
  EXPECT_TRUE(hashed_at_once);
}

TEST(Capture, WithoutTrackingEvenALightStepIsLeftToTheIdleTime) {
  Captured room(4096, Tracking::kScan);
  for (int count = 0; count < 1000; ++count) {
    ASSERT_EQ(room.run([&] { room.writer.scatter(2); }), std::nullopt);
    if (count % 100 == 0) room.wait_for_idle_scan();
    room.capture.settle(Deadline(Capture::kCatchUp));
  }
}

TEST(Capture, SeesWritesBySystemCallsAndOtherThreads) {
  Captured room(1000);
  room.check([&] { ASSERT_EQ(getentropy(&room.world.bytes()[500'000], 16), 0); });
  room.check([&] { std::thread([&] { room.writer.scatter(20); }).join(); });
}

TEST(Capture, TheAuditFindsAWriteThatTrackingCannotSee) {
  const auto room = room_tracked_whole(1000);
  if (!room) GTEST_SKIP() << "writes are not tracked";
  const std::span<char> world = room->world.bytes();
  world[world.size() * 3 / 4] = 1;
  PageMap(world).protect(0, world.size() / kPageBytes);
  for (int count = 0; count < 10'000 && room->capture.tracks_writes(); ++count) room->run([] {});
  EXPECT_FALSE(room->capture.tracks_writes());
  room->check([] {});
}

TEST(Capture, TheAuditFindsAWriteThatHasNoMark) {
  Captured room(1000, Tracking::kMarks);
  room.world.bytes()[3'000'000] = 1;
  for (int count = 0; count < 1000 && room.capture.tracks_writes(); ++count) room.run([] {});
  EXPECT_FALSE(room.capture.tracks_writes());
  room.check([] {});
}

// It is undone before the audit comes to its page.
TEST(Capture, DISABLED_AShortLivedWriteThatHasNoMarkIsHashedOrNoticed) {
  Captured room(1000, Tracking::kMarks);
  room.run([&] { ++room.world.bytes()[3'000'000]; });
  const bool is_true = room.capture.settle() == hash_from_scratch(room.world.bytes());
  --room.world.bytes()[3'000'000];
  for (int count = 0; count < 1000; ++count) room.run([] {});
  EXPECT_TRUE(is_true || !room.capture.tracks_writes());
}

TEST(Capture, PageFaultsTakeOverFromMarksThatKeepFailing) {
  const bool has_page_faults = !why_tracking_is_unavailable();
  Captured room(1000, Tracking::kMarks);
  for (int count = 0; count < 100; ++count) {
    room.check([&] {
      ++room.world.bytes()[room.writer.below(room.world.bytes().size())];
      if (room.capture.follows_marks()) game::cards::mark_unseen();
    });
  }
  EXPECT_EQ(room.capture.follows_marks(), !has_page_faults);
}

void capture_without(int system_call) {
  scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
  TICKREC_ASSERT(seccomp_rule_add(filter, SCMP_ACT_ERRNO(EPERM), system_call, 0) == 0);
  TICKREC_ASSERT(seccomp_load(filter) == 0);
  Captured room(1000);
  for (int count = 0; count < 20; ++count) room.check([&] { room.writer.step(); });
  _exit(room.capture.tracks_writes() || testing::Test::HasFailure() ? 1 : 0);
}

TEST(CaptureDeathTest, FallsBackToScanningAndSaysSoOnce) {
  const auto one_line_with_a_remedy = testing::MatchesRegex("[^\n]*not tracked[^\n]*use [^\n]*\n");
  EXPECT_EXIT(capture_without(SCMP_SYS(userfaultfd)), testing::ExitedWithCode(0),
              one_line_with_a_remedy);
  EXPECT_EXIT(capture_without(SCMP_SYS(perf_event_open)), testing::ExitedWithCode(0),
              one_line_with_a_remedy);
}

}  // namespace
}  // namespace tickrec::capture
