#include "sdk/capture/idle_time.hpp"

#include <gtest/gtest.h>

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;

void fill_core(IdleTime& idle) {
  while (idle.is_there()) idle.note_step(true, 0s);
}

int steps_until_next_try(IdleTime& idle) {
  int steps = 0;
  for (; !idle.is_there(); ++steps) idle.note_step(false, 0s);
  return steps;
}

TEST(IdleTime, AStallNowAndThenIsNoFullCore) {
  IdleTime idle({});
  for (int step = 0; step < 10'000; ++step) {
    idle.note_step(step % 50 < 6, 0s);
    ASSERT_TRUE(idle.is_there());
  }
}

TEST(IdleTime, TwoStepsThatEachFinishAScanAreAFullCore) {
  IdleTime idle({});
  idle.note_step(true, 4ms);
  EXPECT_TRUE(idle.is_there());
  idle.note_step(true, 4ms);
  EXPECT_FALSE(idle.is_there());
}

TEST(IdleTime, AStartAmongSeveralOthersIsAFullCore) {
  EXPECT_TRUE(IdleTime({.waits_at_start = 1}).is_there());
  IdleTime idle({.waits_at_start = 3});
  EXPECT_EQ(steps_until_next_try(idle), 64);
}

TEST(IdleTime, VainTriesGrowRarerAndOneThatLastsForgivesThem) {
  IdleTime idle({});
  for (const int wait : {64, 128, 256, 512, 1024, 1024}) {
    fill_core(idle);
    EXPECT_EQ(steps_until_next_try(idle), wait);
  }
  for (int step = 0; step < 100; ++step) idle.note_step(false, 0s);
  fill_core(idle);
  EXPECT_EQ(steps_until_next_try(idle), 64);
}

TEST(IdleTime, AQuotaThatIsMostlyUsedIsAFullCore) {
  for (const auto& [each_step, is_there] : {std::pair(6ms, true), {9ms, false}}) {
    IdleTime idle({.period = 40ms, .quota_cores = 0.3});
    for (int step = 1; step < 40; ++step) {
      idle.note_step(false, 0s);
      if (idle.wants_use()) idle.note_use(1h + step * each_step, Clock::time_point(step * 40ms));
    }
    EXPECT_EQ(idle.is_there(), is_there);
  }
}

TEST(IdleTime, FinishingHashesTakesAtMostHalfOfTheTimeInTheLongRun) {
  for (const auto& [work, hashed] : {std::pair(20ms, 10'000), {80ms, 2500}}) {
    IdleTime idle({.period = 40ms});
    int finished = 0;
    for (int step = 0; step < 10'000; ++step) {
      const bool finishes = idle.can_hurry(work);
      finished += finishes ? 1 : 0;
      idle.note_step(true, finishes ? work : 0ms);
    }
    EXPECT_NEAR(finished, hashed, hashed == 10'000 ? 0 : 20);
  }
}

}  // namespace
}  // namespace tickrec::capture
