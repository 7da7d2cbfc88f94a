#include "sdk/capture/bounded_tracker.hpp"

#include <gmock/gmock.h>

#include <set>

#include "sdk/capture/capture.hpp"
#include "sdk/capture/page_hash.hpp"
#include "sdk/capture/scratch_world.hpp"
#include "sdk/capture/test_writer.hpp"

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;

// The costs are given, and the same for small pages as for huge, so no outcome is the machine's.
class BoundedTrackerTest : public testing::Test {
 protected:
  static constexpr size_t kPages = 10'000;

  void SetUp() override {
    if (const auto why = why_tracking_is_unavailable()) GTEST_SKIP() << *why;
  }

  void start(Duration fault = 2200ns, Duration lift = 60ns) {
    tracker_.emplace(world_.memory(), Capture::kAllowance,
                     TrackingCosts{.fault = fault,
                                   .split = 20us,
                                   .cold_walk = 50us,
                                   .huge_lift = lift,
                                   .small_lift = lift});
    ASSERT_EQ(tracker_->reach(), kPages);
    hashes_.refresh({});
  }

  // Hidden from sanitizers, since page faults in their shadow memory would count as the step's.
  __attribute__((no_sanitize("address", "thread"))) void scatter(size_t writes, size_t pages) {
    char* const bytes = world_.bytes().data();
    for (size_t count = 0; count < writes; ++count) ++bytes[writer_.below(pages * kPageBytes)];
  }

  // Returns how many of these steps escaped. They write among the first `pages`.
  uint64_t play(int steps, size_t writes, size_t pages = kPages) {
    const uint64_t before = tracker_->escapes();
    for (int count = 0; count < steps && !HasFailure(); ++count) {
      tracker_->begin_step(Capture::kAllowance);
      scatter(writes, pages);
      tracker_->end_step();
      tracker_->collect(hashes_, {});
      hashes_.next_step();
      hashes_.refresh({});
      EXPECT_EQ(hashes_.hash(), hash_from_scratch(world_.bytes()));
    }
    return tracker_->escapes() - before;
  }

  ScratchWorld world_{kPages * kPageBytes};
  TestWriter writer_{world_.bytes(), 1};
  std::unique_ptr<CaptureFeed> capture_feed_ = std::make_unique<CaptureFeed>();
  PageHashes hashes_{world_.bytes(), *capture_feed_, [](Step) {}};
  std::optional<BoundedTracker> tracker_;
};

TEST_F(BoundedTrackerTest, ARoomOfMiddlingStepsEscapesOnlyOnce) {
  start();
  EXPECT_EQ(play(200, 100), 1);
  EXPECT_EQ(tracker_->tracked_pages(), kPages);
}

TEST_F(BoundedTrackerTest, ItDoesSoTooWhereAnEscapeLeavesLittleTimeForFaults) {
  start(2700ns, 95ns);
  EXPECT_EQ(play(200, 100), 1);
  EXPECT_GT(tracker_->tracked_pages(), kPages / 2);
}

TEST_F(BoundedTrackerTest, TracksMostOfAWorldWhoseStepsAreTooHeavyForAllOfIt) {
  start();
  EXPECT_EQ(play(200, 300), 1);
  EXPECT_THAT(tracker_->tracked_pages(),
              testing::AllOf(testing::Gt(kPages / 2), testing::Lt(kPages)));

  play(3, 5);
  EXPECT_EQ(tracker_->tracked_pages(), kPages);
}

TEST_F(BoundedTrackerTest, ALightStepNowAndThenDoesNotBringAnEscapeEachTime) {
  start();
  uint64_t escapes = 0;
  for (int round = 0; round < 50; ++round) {
    escapes += play(6, 300);
    escapes += play(1, 5);
  }
  EXPECT_LT(escapes, 25);
}

TEST_F(BoundedTrackerTest, WritesThatCrowdTheFirstPartAreNotTakenForScattered) {
  start();
  EXPECT_EQ(play(200, 260, 6000), 1);
}

TEST_F(BoundedTrackerTest, RewritingASplitWorldThatHasGoneQuietCausesFewFaults) {
  start();
  play(50, 100);
  play(20, 5);
  tracker_->begin_step(Capture::kAllowance);
  const int64_t before = FaultAlarm::faults();
  scatter(3000, kPages);
  EXPECT_LT(FaultAlarm::faults() - before, 2 * FaultAlarm::kPeriod);
}

TEST_F(BoundedTrackerTest, ASmallWorldLeavesNoHugePageForAStepToSplit) {
  const ScratchWorld small(4 * kHugePageBytes);
  const BoundedTracker tracker(small.memory(), Capture::kAllowance,
                               TrackingCosts::from_warm_fault(1us));
  for (size_t page = 0; page < tracker.reach(); page += kHugePagePages) {
    EXPECT_FALSE(PageMap(small.bytes()).is_huge(page)) << page;
  }
}

TEST_F(BoundedTrackerTest, NoWriteIsMissedAsTheTrackedPartNarrowsAndWidens) {
  start();
  std::set<size_t> parts;
  for (int round = 0; round < 12; ++round) {
    for (const size_t writes : {220, 5, 300, 3000, 420}) {
      play(static_cast<int>(1 + writer_.below(8)), writes);
      parts.insert(tracker_->tracked_pages());
    }
  }
  EXPECT_GE(parts.size(), 3);
}

}  // namespace
}  // namespace tickrec::capture
