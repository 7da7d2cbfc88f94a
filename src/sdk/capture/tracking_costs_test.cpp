#include "sdk/capture/tracking_costs.hpp"

#include <gtest/gtest.h>

#include "sdk/capture/capture.hpp"
#include "sdk/capture/write_tracker.hpp"

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;

Duration time_a_fault_apart() {
  constexpr size_t kPages = 128;
  const Mapping memory(kPages * kPageBytes);
  std::ranges::fill(memory.bytes(), 1);
  const WriteTracker tracker(memory.bytes());
  tracker.protect(0, kPages);
  const Duration start = thread_cpu_time();
  for (size_t page = 0; page < kPages; ++page)
    static_cast<volatile char&>(memory.bytes()[page * kPageBytes]) = 2;
  return (thread_cpu_time() - start) / kPages;
}

// Too high a cost leaves part of a world untracked, and the other tests then shrink theirs to fit.
// A busy machine only ever adds to a timing, so the least of each is compared.
TEST(TrackingCosts, AFaultIsNotTimedFarTooHigh) {
  if (const auto why = why_tracking_is_unavailable()) GTEST_SKIP() << *why;
  Duration apart = Duration::max();
  Duration measured = Duration::max();
  const auto most = [&] {
    return TrackingCosts::from_warm_fault(std::max<Duration>(2 * apart, 1375ns)).fault;
  };
  for (int round = 0; round == 0 || (round < 100 && measured > most()); ++round) {
    for (int count = 0; count < 20; ++count) apart = std::min(apart, time_a_fault_apart());
    measured = std::min(measured, TrackingCosts::measure().fault);
  }
  EXPECT_LE(measured, most());
}

}  // namespace
}  // namespace tickrec::capture
