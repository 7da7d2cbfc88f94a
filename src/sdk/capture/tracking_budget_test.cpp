#include "sdk/capture/tracking_budget.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "sdk/capture/capture.hpp"

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Gt;
using testing::Lt;

constexpr size_t kPages = 10'000;

TrackingBudget budget_for(size_t world_pages, bool huge = true, Duration fault = 2200ns) {
  return {{.fault = fault, .split = 20us, .huge_lift = 60ns, .small_lift = 240ns},
          1200us,
          world_pages,
          [huge](size_t) { return huge; }};
}

TEST(TrackingBudget, ReachesAsFarAsAnEscapeCanLift) {
  EXPECT_EQ(budget_for(kPages).reach(), kPages);
  EXPECT_EQ(budget_for(17'000).reach(), 17'000);
  EXPECT_EQ(budget_for(100'000).reach(), 20 * kHugePagePages);
  EXPECT_EQ(budget_for(kPages, false).reach(), 7 * kHugePagePages);
  EXPECT_THROW(budget_for(kPages, true, 20us), Error);
}

TEST(TrackingBudget, TheReferenceRoomIsTrackedWholeOnAUsualMachine) {
  for (const Duration timed : {500ns, 1100ns, 1600ns}) {
    const TrackingBudget budget(TrackingCosts::from_warm_fault(timed),
                                Capture::kAllowanceWithEscape, kPages, [](size_t) { return true; });
    EXPECT_EQ(budget.worth_tracking({5, false}), kPages);
  }
}

TEST(TrackingBudget, TracksLessOfAWorldTheMoreItsStepsWrite) {
  const TrackingBudget budget = budget_for(kPages);
  EXPECT_EQ(budget.worth_tracking({5, false}), kPages);
  EXPECT_EQ(budget.worth_tracking({140, true}), kPages);
  EXPECT_THAT(budget.worth_tracking({300, true}), AllOf(Gt(kPages / 2), Lt(kPages)));
  EXPECT_EQ(budget.worth_tracking({1500, true}), 0);
}

TEST(TrackingBudget, ScansARoomThatSweepsThroughItsWorld) {
  for (const size_t faults : {170, 244, 300}) {
    EXPECT_EQ(budget_for(kPages).worth_tracking({faults, false}), 0) << faults;
  }
}

TEST(TrackingBudget, ExpectsAllOfAClusterInAnyPart) {
  const TrackingBudget budget = budget_for(17'000);
  EXPECT_LT(budget.worth_tracking({150, false}), budget.worth_tracking({150, true}));
}

TEST(TrackingBudget, ScansASmallWorldRatherThanFaultOnMuchOfIt) {
  EXPECT_EQ(budget_for(1000).worth_tracking({150, true}), 1000);
  EXPECT_EQ(budget_for(1000).worth_tracking({250, true}), 0);
}

TEST(TrackingBudget, AWorldThatBarelyFitsIsStillTrackedWholeInLightSteps) {
  const TrackingBudget budget = budget_for(17'000);
  EXPECT_EQ(budget.worth_tracking({20, false}), 17'000);
  EXPECT_THAT(budget.worth_tracking({100, false}), AllOf(Gt(17'000 / 2), Lt(17'000)));
}

}  // namespace
}  // namespace tickrec::capture
