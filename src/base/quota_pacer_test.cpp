#include "base/quota_pacer.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <ctime>
#include <thread>

namespace tickrec {
namespace {

using namespace std::chrono_literals;

// No kernel enforces this quota. A busy machine only makes the work take longer still.
[[noreturn]] void work_under_quota() {
  const CpuQuota quota{20ms, 100ms, "/no/such/group"};
  constexpr auto kWork = 200ms;
  const auto began = std::chrono::steady_clock::now();
  const std::clock_t done = std::clock() + kWork / 1us;
  keep_within_quota(quota, getppid());
  const auto work = [&] {
    pace_this_thread();
    while (std::clock() < done) continue;
  };
  std::jthread(work).join();
  const auto took = std::chrono::steady_clock::now() - began;
  _exit(took >= (kWork - quota.time) / quota.cores() * 0.8 ? 0 : 1);
}

TEST(QuotaPacer, WorkTakesAsLongAsItsQuotaAsks) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(work_under_quota(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tickrec
