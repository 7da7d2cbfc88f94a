#include "sdk/capture/tracking_costs.hpp"

#include <algorithm>

#include "sdk/capture/write_tracker.hpp"

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;

constexpr int kColdFactor = 2;
// With the counting for FaultAlarm, which is over a third of it.
constexpr Duration kLeastFaultCost = 2900ns;
constexpr size_t kPagesTimed = 64;
// A machine is at its slowest while many rooms start together, and a room that judged it by that
// moment would scan for the rest of its life.
constexpr int kMostTimings = 20;
constexpr Duration kPauseBetweenTimings = 25ms;

constexpr int kFaultsPerSplit = 7;
constexpr int kFaultsPerColdWalk = 18;
// Lifting reads the kernel's record of each page. Those of a huge page lie together, and those of
// small ones are a cache miss each.
constexpr int kHugeLiftsPerFault = 26;
constexpr int kSmallLiftsPerFault = 8;

Duration time_a_fault() {
  const Mapping memory(kPagesTimed * kPageBytes);
  std::ranges::fill(memory.bytes(), 1);
  const WriteTracker tracker(memory.bytes());
  Duration best = Duration::max();
  for (int round = 0; round < 3; ++round) {
    tracker.protect(0, kPagesTimed);
    const Duration start = thread_cpu_time();
    for (size_t page = 0; page < kPagesTimed; ++page) {
      static_cast<volatile char&>(memory.bytes()[page * kPageBytes]) = 2;
    }
    best = std::min<Duration>(best, (thread_cpu_time() - start) / kPagesTimed);
  }
  return best;
}

}  // namespace

TrackingCosts TrackingCosts::measure() {
  Duration timed = time_a_fault();
  for (int timings = 1; timings < kMostTimings; ++timings) {
    if (timed * kColdFactor <= kLeastFaultCost * 5 / 4) break;
    std::this_thread::sleep_for(kPauseBetweenTimings);
    timed = std::min(timed, time_a_fault());
  }
  return from_warm_fault(timed);
}

TrackingCosts TrackingCosts::from_warm_fault(Duration timed) {
  const Duration fault = std::max(timed * kColdFactor, kLeastFaultCost);
  return {.fault = fault,
          .split = fault * kFaultsPerSplit,
          .cold_walk = fault * kFaultsPerColdWalk,
          .huge_lift = fault / kHugeLiftsPerFault,
          .small_lift = fault / kSmallLiftsPerFault};
}

}  // namespace tickrec::capture
