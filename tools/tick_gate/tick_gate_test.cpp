#include "tick_gate/tick_gate.hpp"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <numeric>
#include <thread>

#include "common/stopwatch.hpp"
#include "sdk/capture/page_hash.hpp"

namespace tickrec::tick_gate {
namespace {

using namespace std::chrono_literals;
using capture::kPageBytes;
using Excess = std::vector<int64_t>;

constexpr Prices kPrices{.fault_us = 2, .system_call_us = 1, .byte_us = 1e-4};

TEST(Baseline, TakesEachFigureFromThePlayThatIsBestAtIt) {
  const std::vector<StepCost> plays{
      {.cpu_us = 9000, .faults = 1}, {.cpu_us = 100, .faults = 3}, {.cpu_us = 120, .faults = 2}};
  const Baseline baseline = Baseline::of(plays);
  EXPECT_EQ(baseline.least.cpu_us, 100);
  EXPECT_EQ(baseline.least.faults, 1);
  EXPECT_EQ(baseline.usual.cpu_us, 120);
}

TEST(Added, AStallMakesAStepSlowAndLeavesItsPrice) {
  const StepCost unrecorded{.cpu_us = 50, .work_us = 2000, .faults = 1, .system_calls = 4};
  const Baseline baseline{unrecorded, unrecorded};
  StepCost step{.cpu_us = 250, .work_us = 2000, .faults = 11, .system_calls = 9, .bytes = 1e6};
  EXPECT_FALSE(Added(step, baseline, kPrices).slow);

  step.work_us += 1900;
  const Added stalled(step, baseline, kPrices);
  EXPECT_TRUE(stalled.slow);
  EXPECT_EQ(stalled.us, 200);
  EXPECT_DOUBLE_EQ(stalled.priced_us, 10 * 2 + 5 + 100);
}

TEST(UsualExcess, IsWhatMostPlaysAddHoweverFastTheMachineIs) {
  const std::vector<StepCost> twins{{.cpu_us = 3000}, {.cpu_us = 7000}, {.cpu_us = 6500}};
  std::vector<StepCost> plays{{.cpu_us = 6000}, {.cpu_us = 7300}, {.cpu_us = 6700}};
  EXPECT_EQ(usual_excess_us(plays, twins), 300);  // The least of each differ by 3000.

  plays = {{.cpu_us = 4000, .blocked_us = 600}, {.cpu_us = 8600}, {.cpu_us = 3500}};
  EXPECT_EQ(usual_excess_us(plays, twins), 1600);  // The least of each differ by 500.
}

TEST(Added, TimeBlockedCounts) {
  const Added added({.cpu_us = 100, .blocked_us = 2000, .slept_us = 600}, {}, kPrices);
  EXPECT_EQ(added.us, 2100);
  EXPECT_EQ(added.slept_us, 600);
  EXPECT_TRUE(added.slow);
}

TEST(Permutations, AgreeWithTryingEveryOne) {
  const Excess excess{3, -1, 0, 2, 2, -5, 1, 7, 0, -2};
  const int64_t observed = std::accumulate(excess.begin(), excess.end(), int64_t{0});
  double as_high = 0;
  for (unsigned swapped = 0; swapped < 1U << excess.size(); ++swapped) {
    int64_t total = 0;
    for (size_t i = 0; i < excess.size(); ++i)
      total += (swapped >> i & 1) != 0 ? -excess[i] : excess[i];
    as_high += total >= observed ? 1 : 0;
  }
  EXPECT_DOUBLE_EQ(chance_of(excess), as_high / (1U << excess.size()));
}

TEST(Permutations, OneBadMachineProvesNothingAndTenAlikeDo) {
  EXPECT_EQ(chance_of({}), 1);
  EXPECT_EQ(chance_of(Excess{500}), 0.5);
  EXPECT_GT(chance_of(Excess(9, 1)), kSignificance);
  EXPECT_LT(chance_of(Excess(10, 1)), kSignificance);
  EXPECT_EQ(chance_of(Excess(10, -1)), 1);
}

TEST(Stopwatch, CountsFaultsSystemCallsAndBytes) {
  const capture::Mapping memory(20 * kPageBytes);
  madvise(memory.bytes().data(), memory.bytes().size(), MADV_NOHUGEPAGE);
  const games::Stopwatch stopwatch;
  std::ranges::fill(memory.bytes(), 1);
  for (int i = 0; i < 7; ++i) madvise(memory.bytes().data(), kPageBytes, MADV_NORMAL);
  capture::hash_from_scratch(memory.bytes());
  const StepCost cost = stopwatch.read();
  EXPECT_GE(cost.faults, 20);
  EXPECT_EQ(cost.system_calls, 7);
  EXPECT_EQ(cost.bytes, memory.bytes().size());
}

TEST(Stopwatch, SeesASleep) {
  const games::Stopwatch stopwatch;
  std::this_thread::sleep_for(200ms);
  const StepCost cost = stopwatch.read();
  EXPECT_GT(cost.slept_us, kMostSleepUs);
  EXPECT_GE(cost.blocked_us, cost.slept_us);
}

TEST(Prices, AreAllMeasured) {
  const Prices prices = Prices::measure();
  EXPECT_GT(prices.fault_us, 0);
  EXPECT_GT(prices.system_call_us, 0);
  EXPECT_GT(prices.byte_us, 0);
}

}  // namespace
}  // namespace tickrec::tick_gate
