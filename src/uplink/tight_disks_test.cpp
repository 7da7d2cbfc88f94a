// Recorders whose disks are too small for the room's checkpoints.
#include "gateway/gateway.hpp"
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

TEST_F(TightDisks, AnswerAWaitingPressOnceTheyAreBackThoughTheyTakeNoStream) {
  recorder_options.budget_bytes = 200'000'000;
  start_all(3);
  play(20s);
  answer_to(press(), 5s);  // An empty recorder would expect repair.
  play(40s);
  recorders.clear();
  for (const char* machine : {"r0", "r1", "r2"}) universe.storage(machine).capacity_bytes = 1;
  const MarkId mark = press();
  play(2s);
  for (const os::Address& recorder : options.recorders) start_recorder(recorder);
  play(7s);
  EXPECT_TRUE(answers.contains(mark));
}

TEST_F(TightDisks, DISABLED_GetAnEndedRoomsStepsWithNoGateway) {
  options.base_interval_s = 30;
  recorder_options.budget_bytes = 200'000'000;
  universe.storage("r0").capacity_bytes = 3'400'000;
  start_all(3);
  play(2min);
  end();
  kill_uplink();
  universe.storage("r0").capacity_bytes = recorder_options.budget_bytes;
  universe.run_for(5min);
  expect_rerun(pieces_on({"r0:1"}), {Step(0), room.step()}, {"r0:1"});
}

// A gateway orders the copies of unmarked history.
struct TightDisksAndAnEndedRoom : TightDisks {
  TightDisksAndAnEndedRoom() {
    options.base_interval_s = 30;
    recorder_options.budget_bytes = 200'000'000;
    recorder_options.gateways = {"gateway:1"};
    universe.storage("r0").capacity_bytes = 3'400'000;
    gateway.start<gateway::Gateway>(gateway.host(), gateway::GatewayOptions{.listen = "gateway:1"},
                                    gateway.gatekeeper());
    start_all(3);
    play(2min);
    end();
    kill_uplink();  // It exits once it has finished.
  }
  void expect_all_on(const os::Address& recorder) {
    expect_rerun(pieces_on({recorder}), {Step(0), room.step()}, {recorder});
  }

  sim::Process gateway{universe, "gateway"};
};

TEST_F(TightDisksAndAnEndedRoom, GetItsStepsOnceTheyHaveRoom) {
  universe.storage("r0").capacity_bytes = recorder_options.budget_bytes;
  universe.run_for(5min);
  expect_all_on("r0:1");
}

TEST_F(TightDisksAndAnEndedRoom, GetItsStepsThoughThatTakesLongAndARestart) {
  universe.run_for(30min);
  recorders.erase("r0:1");
  universe.run_for(1min);
  universe.storage("r0").capacity_bytes = recorder_options.budget_bytes;
  start_recorder("r0:1");
  universe.run_for(1min);
  expect_all_on("r0:1");
}

TEST_F(TightDisksAndAnEndedRoom, LeaveItsStepsToARecorderThatIsAdded) {
  universe.run_for(1min);
  start_recorder("r3:1");
  universe.run_for(1min);
  expect_all_on("r3:1");
}

}  // namespace
}  // namespace tickrec::uplink
