#include "uplink/test_rig.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::Not;
using testing::UnorderedElementsAreArray;

struct SlowDisk : testing::Test, TestRig {
  void start(int recorder_count) {
    start_all(recorder_count);
    play(5s);
    first_holders = answer_to(press()).holders;
  }
  void slow_down(const os::Address& recorder, os::Duration by) {
    universe.storage(machine_of(recorder)).added_to_syncs = by;
  }
  std::vector<os::Address> recorders_with_history() {
    std::vector<os::Address> found = options.recorders;
    std::erase_if(found, [&](const os::Address& at) { return pieces_on({at}).empty(); });
    return found;
  }

  std::vector<os::Address> first_holders;
};

TEST_F(SlowDisk, IsLeftBeforeAnyPressMeetsItAndNotGoneBackTo) {
  start(5);
  slow_down(first_holders[0], 300ms);
  play(4s);
  for (int minutes = 0; minutes < 3; ++minutes, play(1min)) {
    const MarkId mark = press();
    EXPECT_THAT(answer_to(mark, 25ms).holders, Not(Contains(first_holders[0])));
    expect_saved(mark);
  }
  play(2s);
}

TEST_F(SlowDisk, IsNotLeftForOneHiccup) {
  start(5);
  slow_down(first_holders[0], 1500ms);
  play(1200ms);
  slow_down(first_holders[0], 0s);
  play(30s);
  EXPECT_THAT(recorders_with_history(), UnorderedElementsAreArray(first_holders));
}

TEST_F(SlowDisk, ThatIsOnlyALittleSlowIsLeftIfItStaysSo) {
  start(5);
  slow_down(first_holders[0], 150ms);
  play(15s);
  EXPECT_THAT(recorders_with_history(), UnorderedElementsAreArray(first_holders));
  play(25s);
  EXPECT_THAT(answer_to(press(), 25ms).holders, Not(Contains(first_holders[0])));
}

TEST_F(SlowDisk, IsNotLeftForAnotherThatIsAsSlow) {
  start(5);
  for (const os::Address& recorder : options.recorders) {
    if (recorder != first_holders[0]) slow_down(recorder, 300ms);
  }
  play(2min);
  EXPECT_THAT(recorders_with_history(), UnorderedElementsAreArray(first_holders));
}

TEST_F(SlowDisk, StillHoldsMarksIfThereIsNoOther) {
  start(3);
  slow_down(first_holders[0], 300ms);
  play(10s);
  EXPECT_THAT(answer_to(press()).holders, Contains(first_holders[0]));
}

TEST_F(SlowDisk, HoldsMarksAgainIfItsReplacementDies) {
  start(4);
  slow_down(first_holders[0], 300ms);
  play(10s);
  for (const os::Address& recorder : options.recorders) {
    if (std::ranges::count(first_holders, recorder) == 0) recorders.erase(recorder);
  }
  EXPECT_THAT(answer_to(press(), 3s).holders, Contains(first_holders[0]));
}

}  // namespace
}  // namespace tickrec::uplink
