// Recorders whose disks are too small for the room's checkpoints.
#include "uplink/test_rig.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

struct TightDisks : testing::Test, TestRig {
  TightDisks() : TestRig(1, 3'000'000) { recorder_options.budget_bytes = 6'500'000; }
};

TEST_F(TightDisks, TakeAllTheLogAndTheRoomSendsFewerCheckpoints) {
  start_all(3);
  play(1min);
  const size_t packed = room.checkpoints_packed;
  play(4min);
  EXPECT_EQ(room.checkpoints_packed, packed);
  EXPECT_TRUE(end());
  expect_whole_session();
}

TEST_F(TightDisks, SaveAPressWhoseBaseTheyHadPassedOver) {
  recorder_options.mark_share = 0.7;
  start_all(3);
  play(10min);
  const MarkId mark = press();
  EXPECT_EQ(answer_to(mark, 5s).reason, "");
  expect_saved(mark);
}

TEST_F(TightDisks, GetTheBaseThatTheyPassedOverOnceTheyHaveRoom) {
  options.base_interval_s = 30;
  recorder_options.budget_bytes = 200'000'000;
  universe.storage("r0").capacity_bytes = 3'400'000;
  start_all(3);
  play(2min);
  universe.storage("r0").capacity_bytes = recorder_options.budget_bytes;
  play(1min);
  EXPECT_TRUE(end());
  expect_rerun(pieces_on({"r0:1"}), {Step(0), room.step()}, {"r0:1"});
}

// An open bug: see journal/bugs/ended-room-leaves-fewer-copies.md.
TEST_F(TightDisks, DISABLED_GetItTooThoughTheRoomHasEndedByThen) {
  options.base_interval_s = 30;
  recorder_options.budget_bytes = 200'000'000;
  universe.storage("r0").capacity_bytes = 3'400'000;
  start_all(3);
  play(2min);
  end();
  kill_uplink();  // It exits once it has finished.
  universe.storage("r0").capacity_bytes = recorder_options.budget_bytes;
  universe.run_for(5min);
  expect_rerun(pieces_on({"r0:1"}), {Step(0), room.step()}, {"r0:1"});
}

}  // namespace
}  // namespace tickrec::uplink
