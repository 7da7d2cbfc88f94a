#include "recorder/priority.hpp"

#include <gtest/gtest.h>

#include "sim/universe.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

class RecordersPriority : public testing::Test {
 protected:
  void work(int percent, os::Duration time) {
    for (; time > 0s; time -= 10ms) {
      cpu_time += 100us * percent;
      universe.run_for(10ms);
    }
  }

  sim::Universe universe{1};
  sim::Process process{universe, "recorder"};
  os::Duration cpu_time{};
  bool is_raised = false;
  bool is_refused = false;
  int changes = 0;
  Priority priority{process.host().loop,
                    [this](bool wanted) {
                      if (is_refused) return false;
                      is_raised = wanted;
                      return ++changes > 0;
                    },
                    [this] { return cpu_time; }};
};

TEST_F(RecordersPriority, IsThatOfStepsOnlyForLightWork) {
  work(8, 10s);
  work(100, 50ms);
  work(0, 1s);
  EXPECT_TRUE(is_raised);
  EXPECT_EQ(changes, 1);
  work(40, 750ms);
  EXPECT_FALSE(is_raised);
  work(12, 10s);
  EXPECT_EQ(changes, 2);
  work(3, 2s);
  EXPECT_TRUE(is_raised);
}

TEST_F(RecordersPriority, IsRaisedForAPressWhateverItsWork) {
  work(50, 1s);
  ASSERT_FALSE(is_raised);
  priority.note_press();
  EXPECT_TRUE(is_raised);
  work(50, 900ms);
  EXPECT_TRUE(is_raised);
  work(50, 500ms);
  EXPECT_FALSE(is_raised);
}

TEST_F(RecordersPriority, IsRaisedForAWhileOnceItIsFarBehind) {
  work(50, 1s);
  process.host().loop.note_lag(900ms);
  work(50, 1s);
  ASSERT_FALSE(is_raised);
  process.host().loop.note_lag(3s);
  work(50, 4s);
  EXPECT_TRUE(is_raised);
  work(50, 2s);
  EXPECT_FALSE(is_raised);
}

TEST_F(RecordersPriority, IsSetAgainIfTheSystemRefuses) {
  work(0, 1s);
  is_refused = true;
  work(50, 2s);
  is_refused = false;
  ASSERT_TRUE(is_raised);
  work(50, 300ms);
  EXPECT_FALSE(is_raised);
}

}  // namespace
}  // namespace tickrec::recorder
