#include "uplink/test_rig.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::Not;

struct Moving : testing::Test, TestRig {
  Moving() {
    universe.wires.on_request = [this](const sim::Wires::Request& request) {
      if (protocol::request_in<protocol::Store>(request.payload)) streamed_to.insert(request.to);
    };
  }
  void start() {
    start_all(8);
    play(5s);
    first = {streamed_to.begin(), streamed_to.end()};
    ASSERT_EQ(first.size(), 3U);
  }

  // Its pings are answered as ever.
  using Handle = std::function<void(std::function<void()> pass_on, const sim::Wires::Respond&)>;
  void intercept_stores(const os::Address& recorder, Handle handle) {
    sim::Wires::Receiver& receive = universe.wires.receivers.at(recorder);
    receive = [inner = receive, handle](const sim::Wires::Request& call, auto respond) {
      const auto pass_on = [inner, call, respond] { inner(call, respond); };
      protocol::request_in<protocol::Store>(call.payload) ? handle(pass_on, respond) : pass_on();
    };
  }
  void delay_stores(const os::Address& recorder, os::Duration by) {
    intercept_stores(recorder, [this, by](auto pass_on, const auto& /*respond*/) {
      delayed.push_back(universe.scheduler.after(by, pass_on));
    });
  }
  void say_busy_until(const os::Address& recorder, os::Time end) {
    intercept_stores(recorder, [this, end](auto pass_on, const auto& respond) {
      if (universe.now() >= end) return pass_on();
      ++busy_answers;
      respond(static_cast<char>(Cause::kUnavailable) + Bytes("the server is too busy"));
    });
  }
  size_t moves() const { return streamed_to.size() - 3; }

  std::set<os::Address> streamed_to;
  std::vector<os::Address> first;
  std::vector<os::Timer> delayed;
  int busy_answers = 0;
};

TEST_F(Moving, ABusyRecorderKeepsTheRoom) {
  start();
  say_busy_until(first[0], universe.now() + 20s);
  play(1min);
  EXPECT_GT(busy_answers, 0);
  EXPECT_EQ(moves(), 0U);
  expect_rerun(pieces_on({first[0]}), {Step(0), Step(room.step().number() - 20)}, {first[0]});
}

TEST_F(Moving, OneThatIsBusyForGoodIsLeftInTheEnd) {
  start();
  say_busy_until(first[0], os::kNever);
  play(40s);
  EXPECT_EQ(moves(), 1U);
}

TEST_F(Moving, RecordersThatAreAllSlowKeepIt) {
  start();
  for (const os::Address& recorder : options.recorders) delay_stores(recorder, 3s);
  play(3min);
  EXPECT_EQ(moves(), 0U);
}

TEST_F(Moving, RecordersThatAnswerAreLeftAtMostOneAMinute) {
  start();
  delay_stores(first[0], 1h);
  delay_stores(first[1], 1h);
  play(1min);
  EXPECT_EQ(moves(), 1U);
  play(20s);
  EXPECT_EQ(moves(), 2U);
}

TEST_F(Moving, HiccupsThatPressesGetRoundDoNotMoveTheStream) {
  start();
  for (int round = 0; round < 6; ++round) {
    sim::Process& recorder = recorders.at(first[round % 3]);
    recorder.pause();
    EXPECT_THAT(answer_to(press(), 300ms).holders, Not(Contains(first[round % 3])));
    play(400ms);
    recorder.resume();
    play(5s);
  }
  EXPECT_EQ(moves(), 0U);
}

TEST_F(Moving, AFrozenUplinkBlamesNoRecorder) {
  start();
  universe.wires.usual_delay = 300ms;
  for (int round = 0; round < 10; ++round) {
    uplink_process().pause();
    play(6s);
    uplink_process().resume();
    play(1100ms);
  }
  EXPECT_EQ(moves(), 0U);
}

TEST_F(Moving, FrozenAndDeadRecordersAreReplacedAtOnceAndCostAPressLittle) {
  start();
  recorders.at(first[0]).pause();
  const MarkId mark = press();
  EXPECT_THAT(answer_to(mark, 300ms).holders, Not(Contains(first[0])));
  play(3s);
  EXPECT_EQ(moves(), 1U);
  recorders.erase(first[1]);
  EXPECT_THAT(answer_to(press(), 100ms).holders, Not(Contains(first[1])));
  play(2s);
  EXPECT_EQ(moves(), 2U);
  expect_saved(mark);
}

TEST_F(Moving, ARoomThatIsTurnedAwayGoesElsewhereAndDoesNotInsist) {
  start_all(8);
  for (int i = 0; i < 5; ++i) say_busy_until(options.recorders[i], os::kNever);
  play(10s);
  EXPECT_THAT(busy_answers, testing::AllOf(testing::Gt(0), testing::Le(5)));
  EXPECT_THAT(answer_to(press()).holders, testing::UnorderedElementsAre("r5:1", "r6:1", "r7:1"));
}

TEST_F(Moving, ARecorderThatWaitsForItsCoreDoesNotHaveASlowDisk) {
  start();
  universe.storage(machine_of(first[0])).added_to_syncs = 20ms;
  sim::Process& starved = recorders.at(first[0]);
  for (int round = 0; round < 100; ++round) {
    starved.pause();
    play(300ms);
    starved.resume();
    universe.run_for(5ms);
  }
  EXPECT_EQ(moves(), 0U);
}

}  // namespace
}  // namespace tickrec::uplink
