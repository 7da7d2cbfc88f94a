#include "worker/work_time.hpp"

#include <gtest/gtest.h>

namespace tickrec::worker {
namespace {

using namespace std::chrono_literals;

TEST(WorkTime, CountsStepsAndNotAPause) {
  os::Time now;
  WorkTime time(now);
  for (int step = 1; step <= 60; ++step) EXPECT_EQ(time.by(now += 5s), step * 5s);
  EXPECT_LT(time.by(now + 1h), 6min);
}

}  // namespace
}  // namespace tickrec::worker
