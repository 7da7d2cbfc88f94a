#include "sdk/server/costs.hpp"

#include <gtest/gtest.h>

namespace tickrec::server {
namespace {

TEST(Durations, APercentileIsNeverTooLowAndAtMostThreePercentTooHigh) {
  Durations times;
  EXPECT_EQ(times.percentile_us(50), 0);
  for (int ms = 1; ms <= 100; ++ms) times.add(std::chrono::milliseconds(ms));
  for (uint64_t percent = 1; percent < 100; ++percent) {
    EXPECT_GE(times.percentile_us(percent), 1000 * percent);
    EXPECT_LE(times.percentile_us(percent), 1030 * percent);
  }
  times.add(std::chrono::hours(-1));
  times.add(std::chrono::hours(2));
  EXPECT_EQ(times.percentile_us(100), 7'200'000'000);
}

}  // namespace
}  // namespace tickrec::server
