#include "uplink/splits/split_plan.hpp"

#include <gmock/gmock.h>

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

// 900 steps, with a checkpoint every 15.
WindowToSplit window_of(os::Duration step_time, uint64_t bytes_a_step, uint64_t world_bytes) {
  WindowToSplit window{.steps = {Step(900), Step(1800)},
                       .step_time = step_time,
                       .world_bytes = world_bytes,
                       .most_bytes = UINT64_MAX};
  for (Step step; step <= window.steps.last; step = step + 15) window.checkpoints.push_back(step);
  window.new_bytes = [=](Step from, Step to) {
    return std::min(bytes_a_step * (to - from), world_bytes);
  };
  return window;
}

std::vector<uint64_t> parts_of(const WindowToSplit& window) {
  std::vector<uint64_t> parts;
  Step previous = window.steps.first;
  for (const Step point : plan_split_points(window))
    parts.push_back(point - std::exchange(previous, point));
  parts.push_back(window.steps.last - previous);
  return parts;
}

TEST(SplitPlan, SmallPointsCutEvenly) {
  EXPECT_THAT(parts_of(window_of(4ms, 100, 1'000'000)),
              testing::AllOf(testing::SizeIs(8), testing::Each(testing::AnyOf(105, 120))));
}

TEST(SplitPlan, AQuickWindowIsLeftWhole) {
  EXPECT_THAT(parts_of(window_of(200us, 100, 1'000'000)), testing::ElementsAre(900));
}

TEST(SplitPlan, PartsThatWaitLongerForTheirWorldAreShorter) {
  const std::vector<uint64_t> parts = parts_of(window_of(4ms, 40'000, 21'000'000));
  ASSERT_GE(parts.size(), 6);
  EXPECT_GT(parts.front(), 3 * parts.back() / 2);
}

TEST(SplitPlan, WholeWorldsAreFewOrNone) {
  EXPECT_THAT(parts_of(window_of(3ms, 500'000, 50'000'000)).size(), testing::AnyOf(2, 3));
  EXPECT_EQ(parts_of(window_of(3ms, 5'000'000, 400'000'000)).size(), 1);
}

TEST(SplitPlan, KeepsToItsLimitAndToWhatTheRoomKnows) {
  WindowToSplit window = window_of(4ms, 1'000'000, 5'000'000);
  window.most_bytes = 12'000'000;
  EXPECT_EQ(parts_of(window).size(), 3);
  window.new_bytes = [](Step, Step) { return std::nullopt; };
  EXPECT_EQ(parts_of(window).size(), 1);
}

}  // namespace
}  // namespace tickrec::uplink
