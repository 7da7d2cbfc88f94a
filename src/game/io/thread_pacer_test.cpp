#include "game/io/thread_pacer.hpp"

#include <gtest/gtest.h>

namespace tickrec::game {
namespace {

using namespace std::chrono_literals;

ThreadPacer::Duration wall, work;

class ThreadPacerTest : public testing::Test {
 protected:
  static constexpr uint64_t kThread = uint64_t{2} << 32;

  ThreadPacerTest() {
    pacer.configure(100ms, [this] { ++sends; });
  }

  // How many slices of 1 ms it gets. The machine runs something else for `stolen` in each.
  uint32_t slices_given(uint64_t counter, ThreadPacer::Duration stolen = {}) {
    uint32_t count = 0;
    for (; count < 1000 && !pacer.must_stop(counter | count, {count == 0, true}); ++count) {
      work += 1ms;
      wall += 1ms + stolen;
    }
    return count;
  }

  ThreadPacer pacer{{[] { return wall; }, [] { return work; }}};
  int sends = 0;
};

TEST_F(ThreadPacerTest, AThreadIsNotBlamedForTheMachinesStalls) {
  EXPECT_EQ(slices_given(kThread, 1s), 50);
  EXPECT_EQ(pacer.totals().interruptions, 1);
  EXPECT_EQ(sends, 0);
}

TEST_F(ThreadPacerTest, PacketsGoOnceBeforeTheBackgroundWhichLeavesTimeForTheHash) {
  EXPECT_FALSE(pacer.must_stop(ingame::kBackgroundSlices, {true, true}));
  EXPECT_EQ(sends, 1);
  EXPECT_EQ(slices_given(ingame::kBackgroundSlices), 60);
  pacer.end_step();
  EXPECT_EQ(sends, 1);
  EXPECT_EQ(pacer.totals().background, 60ms);
  EXPECT_EQ(pacer.totals().steps_with_work_left, 1);
}

TEST_F(ThreadPacerTest, ALateStepStillDoesSomeBackgroundWork) {
  EXPECT_EQ(slices_given(ingame::kBackgroundSlices, 1s), 10);
}

TEST_F(ThreadPacerTest, TheForegroundEndsOnlyWhenAllWaitOrAfterManySwitches) {
  EXPECT_FALSE(pacer.must_stop(ingame::kForegroundRuns, {true, true, true}));
  EXPECT_EQ(slices_given(ingame::kForegroundRuns), 257);
  EXPECT_TRUE(pacer.must_stop(ingame::kForegroundRuns, {true, true, true}));
}

}  // namespace
}  // namespace tickrec::game
