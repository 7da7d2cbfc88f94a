#include "uplink/session_priority.hpp"

#include <gtest/gtest.h>

#include "sim/universe.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

class UplinksPriority : public testing::Test {
 protected:
  UplinksPriority() { priority.set(false); }

  // Gives the part of the time in which it was raised.
  double work(int percent, os::Duration lag, os::Duration time) {
    constexpr os::Duration kPoll = 250ms;
    os::Duration raised{};
    for (os::Duration left = time; left > 0s; left -= kPoll) {
      universe.run_for(kPoll);
      cpu_time += kPoll * percent / 100;
      process.host().loop.note_lag(lag);
      priority.set(false);
      if (is_raised) raised += kPoll;
    }
    return std::chrono::duration<double>(raised) / time;
  }

  sim::Universe universe{1};
  sim::Process process{universe, "room"};
  os::Duration cpu_time{};
  bool is_raised = false;
  SessionPriority priority{process.host().loop,
                           {[this](bool wanted) {
                              is_raised = wanted;
                              return true;
                            },
                            [this] { return cpu_time; }}};
};

TEST_F(UplinksPriority, IsRaisedForAPressAndWhileItIsStarved) {
  EXPECT_EQ(work(1, 1s, 15s), 0) << "it is young";
  EXPECT_EQ(work(1, 20ms, 15s), 0);
  priority.set(true);
  EXPECT_TRUE(is_raised);
  EXPECT_EQ(work(1, 20ms, 5s), 0);
  EXPECT_EQ(work(3, 1s, 20s), 1);
  EXPECT_EQ(work(3, 0s, 5s), 1);
  work(3, 0s, 15s);
  EXPECT_FALSE(is_raised);
}

TEST_F(UplinksPriority, GivesAStarvedOneOnlyAFewPercentOfTheCore) {
  work(1, 0s, 20s);
  EXPECT_NEAR(work(20, 1s, 60s), 0.2, 0.05);
}

}  // namespace
}  // namespace tickrec::uplink
