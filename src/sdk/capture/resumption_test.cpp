#include "sdk/capture/resumption.hpp"

#include <gtest/gtest.h>

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPages = 10'000;
constexpr Writes kLight{.faults = 5};

class ResumptionTest : public testing::Test {
 protected:
  // Escapes, and returns how many light steps it then takes to track again.
  int steps_to_resume() {
    resumption_.note_step(true);
    int steps = 0;
    for (; resumption_.choose_pages(kLight, 0, 0) == 0; ++steps) resumption_.note_step(false);
    return steps;
  }

  const TrackingBudget budget_{
      {.fault = 2200ns, .split = 20us, .huge_lift = 61ns}, 1200us, kPages, [](size_t /*page*/) {
        return true;
      }};
  Resumption resumption_{budget_};
};

TEST_F(ResumptionTest, WaitsTwiceAsLongAfterEachHastyResumptionUntilOneLasts) {
  for (const int steps : {2, 4, 8, 16, 32, 64, 128, 256, 256}) EXPECT_EQ(steps_to_resume(), steps);
  for (int count = 0; count < 10; ++count) resumption_.note_step(false);
  EXPECT_EQ(steps_to_resume(), 1);
}

TEST_F(ResumptionTest, WantsHugePagesSplitOnlyIfTheyAreInTheWay) {
  constexpr Writes kMiddling{.faults = 140, .are_scattered = true};
  constexpr size_t kWhole = kPages / kHugePagePages;
  resumption_.note_step(false);
  EXPECT_EQ(resumption_.choose_pages(kLight, 0, kWhole), kPages);
  EXPECT_FALSE(resumption_.wants_split_pages());

  resumption_.note_step(false);
  EXPECT_EQ(resumption_.choose_pages(kMiddling, 0, kWhole), 0);
  EXPECT_TRUE(resumption_.wants_split_pages());
  EXPECT_EQ(resumption_.choose_pages(kMiddling, 0, 0), kPages);
}

}  // namespace
}  // namespace tickrec::capture
