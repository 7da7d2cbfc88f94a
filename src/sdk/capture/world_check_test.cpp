#include "sdk/capture/world_check.hpp"

#include <gtest/gtest.h>

#include "sdk/capture/capture.hpp"
#include "sdk/capture/mirror.hpp"
#include "sdk/capture/page_sender.hpp"
#include "sdk/capture/scratch_world.hpp"
#include "sdk/capture/test_writer.hpp"

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;

class WorldCheckTest : public testing::Test {
 protected:
  static constexpr size_t kPages = 3000;
  static constexpr Duration kPatience = 5min;

  void step(size_t writes) {
    capture_.begin_step();
    writer_.scatter(writes);
    capture_.end_step();
    capture_.settle();
  }
  bool is_full() const { return transfer_->state == PageTransfer::State::kFull; }
  // Returns whether the room has sent a world, and not refused to.
  bool ask_for_checkpoint() {
    mirror_.catch_up();
    const Clock::time_point end = Clock::now() + kPatience;
    while (!is_full() && !capture_feed_->has_missed_write() && Clock::now() < end)
      std::this_thread::sleep_for(1ms);
    return is_full();
  }
  bool take_checkpoint() {
    mirror_.catch_up();  // The transfer may be full of an earlier step.
    return mirror_.catch_up() ||
           (filled_.wait_until([&] { return is_full(); }, kPatience) && mirror_.catch_up());
  }

  std::unique_ptr<CaptureFeed> capture_feed_ = std::make_unique<CaptureFeed>();
  ScratchWorld world_{kPages * kPageBytes};
  std::unique_ptr<PageTransfer> transfer_ = std::make_unique<PageTransfer>();
  Mapping space_{MemoryFile("transfer", PageTransfer::kSpaceBytes), Mapping::Access::kReadWrite};
  Bell filled_;
  PageSender sender_{world_.bytes(), *capture_feed_, *transfer_, space_.bytes(), filled_, 30};
  Capture capture_{world_.memory(), Step(), *capture_feed_, Tracking::kMarks};
  Mirror mirror_{*transfer_, space_.bytes(), {.steps = 20, .undo_bytes = limits::kWorldBytes}};
  TestWriter writer_{world_.bytes(), 5};
};

TEST_F(WorldCheckTest, AWorldWithAMissedWriteIsNoCheckpointAndEndsTracking) {
  ASSERT_TRUE(ask_for_checkpoint());
  ASSERT_EQ(mirror_.catch_up(), Step());
  for (int count = 0; count < 299; ++count) step(0);
  world_.bytes()[5000] = 1;  // Where the rolling audit has just been.
  step(0);
  ASSERT_TRUE(capture_.tracks_writes());

  EXPECT_FALSE(ask_for_checkpoint());
  step(0);
  EXPECT_FALSE(capture_.tracks_writes());
  ASSERT_TRUE(ask_for_checkpoint());
  EXPECT_EQ(transfer_->hash, hash_from_scratch(world_.bytes()));
  EXPECT_EQ(mirror_.catch_up(), Step(301));
}

TEST_F(WorldCheckTest, ChecksThatStepsInterruptRaiseNoFalseAlarm) {
  for (int checkpoints = 0; checkpoints < 20; ++checkpoints) {
    for (int count = 0; count < 400; ++count) {  // A check falls due after 300.
      step(writer_.below(40));
      mirror_.catch_up();
      writer_.idle();
      ASSERT_TRUE(capture_.tracks_writes());
    }
    ASSERT_TRUE(take_checkpoint());  // It finishes any check that is under way.
  }
}

TEST_F(WorldCheckTest, ARoomWithNoIdleTimeIsCheckedAndHasCheckpoints) {
  const Clock::time_point end = Clock::now() + kPatience;
  for (Step newest; newest < Step(700); newest = mirror_.catch_up().value_or(newest)) {
    ASSERT_LT(Clock::now(), end) << "no checkpoint after step " << newest.number();
    if (capture_feed_->begun() != Step()) {
      capture_.end_step();
      capture_.settle();
    }
    sender_.help(1h);
    capture_.begin_step();
    writer_.scatter(40);
    std::this_thread::sleep_for(100us);
    ASSERT_TRUE(capture_.tracks_writes());
  }
}

TEST_F(WorldCheckTest, SoDoesOneThatWritesNearlyEveryPageAndCanSpareNoTime) {
  const Clock::time_point end = Clock::now() + kPatience;
  for (Step newest; newest < Step(700); newest = mirror_.catch_up().value_or(newest)) {
    ASSERT_LT(Clock::now(), end) << "no checkpoint after step " << newest.number();
    if (capture_feed_->begun() != Step()) {
      capture_.end_step();
      capture_.settle();
    }
    sender_.help({});
    capture_.begin_step();
    for (size_t page = 0; page < 2500; ++page)
      game::cards::mark(reinterpret_cast<uint64_t>(&++world_.bytes()[page * kPageBytes]), 1);
    std::this_thread::sleep_for(100us);
  }
}

}  // namespace
}  // namespace tickrec::capture
