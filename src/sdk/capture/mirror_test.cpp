#include "sdk/capture/mirror.hpp"

#include <gmock/gmock.h>

#include <map>

#include "sdk/capture/capture.hpp"
#include "sdk/capture/page_sender.hpp"
#include "sdk/capture/scratch_world.hpp"
#include "sdk/capture/test_writer.hpp"

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;

class MirrorTest : public testing::Test {
 protected:
  static constexpr size_t kPages = 5 * kBlockPages + 7;

  void step(const std::function<void()>& game) {
    capture_.begin_step();
    game();
    capture_.end_step();
    hashes_[++step_] = *capture_.settle();
  }

  // Has the transfer filled, and takes it.
  std::optional<Step> catch_up(Mirror& mirror) {
    if (const std::optional<Step> step = mirror.catch_up()) return step;
    await_transfer();
    return mirror.catch_up();
  }
  void await_transfer() {
    ASSERT_TRUE(
        filled_.wait_until([&] { return transfer_->state == PageTransfer::State::kFull; }, 10min));
  }

  void expect_exact_checkpoints(const Mirror& mirror, const std::vector<char>& base = {}) {
    for (const Step step : mirror.steps()) {
      std::vector<char> bytes = base;
      bytes.resize(kPages * kPageBytes);
      for (size_t block = 0; block < block_count(kPages); ++block) {
        const std::span<char> rest = std::span(bytes).subspan(block * kBlockBytes);
        ASSERT_TRUE(mirror.read_block(step, block, rest.first(std::min(rest.size(), kBlockBytes))));
      }
      ASSERT_EQ(hash_from_scratch(bytes), hashes_.at(step)) << "step " << step.number();
    }
  }

  Step step_;
  std::unique_ptr<CaptureFeed> capture_feed_ = std::make_unique<CaptureFeed>();
  ScratchWorld world_{kPages * kPageBytes};
  std::unique_ptr<PageTransfer> transfer_ = std::make_unique<PageTransfer>();
  Mapping space_{MemoryFile("transfer", PageTransfer::kSpaceBytes), Mapping::Access::kReadWrite};
  Bell filled_;
  PageSender filler_{world_.bytes(), *capture_feed_, *transfer_, space_.bytes(), filled_, 30};
  Bell scanned_;
  Capture capture_{world_.memory(), step_, *capture_feed_, Tracking::kAutomatic,
                   [this](Step) { scanned_.ring(); }};
  TestWriter writer_{world_.bytes(), 5};
  std::map<Step, StateHash> hashes_{{step_, *capture_.settle()}};
};

TEST_F(MirrorTest, WithEachBaseAndThePagesChangedSinceItGivesEveryCheckpoint) {
  Mirror mirror(*transfer_, space_.bytes(), {.steps = 20, .undo_bytes = limits::kWorldBytes});
  std::map<Step, std::vector<char>> bases;
  for (int count = 0; count <= 200; ++count) {
    if (count > 0) step([&] { world_.bytes()[count * 7 % kPages * kPageBytes + count] ^= 1; });
    if (count % 5 != 0) continue;
    ASSERT_EQ(catch_up(mirror), step_);
    if (count % 60 == 0) {
      bases[step_].assign(world_.bytes().begin(), world_.bytes().end());
      mirror.note_base(step_);
    }
    expect_exact_checkpoints(mirror, std::prev(bases.upper_bound(mirror.steps().front()))->second);
    EXPECT_TRUE(count == 0 || mirror.pages_kept() <= 90) << count;
  }
}

TEST_F(MirrorTest, WithoutItsBaseItSaysSoAndCanTakeEveryPageAgain) {
  step([&] { std::ranges::fill(world_.bytes(), 'x'); });
  Mirror mirror(*transfer_, space_.bytes(), {.steps = 1, .undo_bytes = limits::kWorldBytes});
  mirror.note_base(*catch_up(mirror));
  step([] {});
  std::vector<char> block(kBlockBytes);
  EXPECT_FALSE(mirror.read_block(*catch_up(mirror), 0, block));
  EXPECT_EQ(mirror.pages_kept(), 0U);

  mirror.want_every_page();
  step([] {});
  EXPECT_TRUE(mirror.read_block(*catch_up(mirror), 0, block));
  EXPECT_EQ(block, std::vector<char>(kBlockBytes, 'x'));
}

TEST_F(MirrorTest, KeepsEachCheckpointOfTheRecentPast) {
  Mirror mirror(*transfer_, space_.bytes(), {.steps = 20, .undo_bytes = limits::kWorldBytes});
  EXPECT_EQ(catch_up(mirror), Step(0));
  for (int count = 1; count <= 100; ++count) {
    step([&] { writer_.step(); });
    if (count % 5 == 0) catch_up(mirror);
  }
  EXPECT_THAT(mirror.steps(),
              testing::ElementsAre(Step(80), Step(85), Step(90), Step(95), Step(100)));
  expect_exact_checkpoints(mirror);
  EXPECT_THROW(mirror.block_hashes(Step(75)), Error);
}

TEST_F(MirrorTest, ALentWorldIsReadByEachMirrorUntilOneGivesItBack) {
  step([&] { writer_.scatter(5000); });
  const std::vector<char> base(world_.bytes().begin(), world_.bytes().end());
  const Mirror::Limits limits{.steps = 20, .undo_bytes = limits::kWorldBytes};
  filler_.fill_unasked(0);
  std::jthread room([&] { filler_.finish_lending(); });
  std::optional<Mirror> mirror;
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(mirror.emplace(*transfer_, space_.bytes(), limits).catch_up(), Step(1));
    expect_exact_checkpoints(*mirror);
  }
  mirror->note_base(Step(1));
  mirror->give_back_world();
  room.join();
  step([&] { writer_.scatter(10); });
  EXPECT_EQ(catch_up(*mirror), Step(2));
  EXPECT_LE(mirror->pages_kept(), 10U);
  expect_exact_checkpoints(*mirror, base);
}

TEST_F(MirrorTest, ALentBlockThatIsDroppedWhileItIsReadIsBorrowedAgain) {
  step([&] { writer_.scatter(5000); });
  filler_.fill_unasked(0);
  Mirror mirror(*transfer_, space_.bytes(), {.steps = 20, .undo_bytes = limits::kWorldBytes});
  ASSERT_EQ(mirror.catch_up(), Step(1));
  // The room is halfway through dropping it, since an earlier mirror had read on.
  PageTransfer::Block& first = transfer_->blocks[0];
  first.kept = first_pages(kBlockPages);
  ++first.version;
  const std::jthread room([&](const std::stop_token& stop) {
    while (transfer_->block_wanted.count() < 2 && !stop.stop_requested())
      std::this_thread::sleep_for(1ms);
    first.kept = 0;
    ++first.version;
    filler_.finish_lending();
  });
  expect_exact_checkpoints(mirror);
  mirror.give_back_world();
}

TEST_F(MirrorTest, ALentWorldThatNobodyReadsIsCopied) {
  step([&] { writer_.scatter(5000); });
  filler_.fill_unasked(0);
  Mirror mirror(*transfer_, space_.bytes(), {.steps = 20, .undo_bytes = limits::kWorldBytes});
  EXPECT_EQ(mirror.catch_up(), Step(1));
  filler_.finish_lending();
  step([&] { writer_.scatter(5000); });
  expect_exact_checkpoints(mirror);
}

TEST_F(MirrorTest, MakesNoCheckpointInMidStep) {
  Mirror mirror(*transfer_, space_.bytes(), {.steps = 20, .undo_bytes = limits::kWorldBytes});
  step([&] {
    for (int count = 0; count < 20; ++count, std::this_thread::sleep_for(1ms)) {
      EXPECT_EQ(mirror.catch_up(), std::nullopt);
    }
  });
}

TEST_F(MirrorTest, ATransferThatIsTakenLateStillShowsItsStep) {
  Mirror mirror(*transfer_, space_.bytes(), {.steps = 20, .undo_bytes = limits::kWorldBytes});
  mirror.catch_up();
  await_transfer();
  step([&] { writer_.scatter(1000); });
  EXPECT_EQ(mirror.catch_up(), Step(0));
  EXPECT_EQ(catch_up(mirror), Step(1));
  expect_exact_checkpoints(mirror);
}

TEST_F(MirrorTest, ANewMirrorIgnoresWhatAnEarlierOneAskedFor) {
  const Mirror::Limits limits{.steps = 20, .undo_bytes = limits::kWorldBytes};
  step([&] { writer_.scatter(1000); });
  Mirror earlier(*transfer_, space_.bytes(), limits);
  catch_up(earlier);
  step([&] { writer_.scatter(3); });
  earlier.catch_up();
  await_transfer();
  Mirror mirror(*transfer_, space_.bytes(), limits);
  EXPECT_EQ(catch_up(mirror), Step(2));
  expect_exact_checkpoints(mirror);
}

TEST_F(MirrorTest, DropsTheOldestWhenMemoryIsShort) {
  Mirror mirror(*transfer_, space_.bytes(), {.steps = 1000, .undo_bytes = 4500});
  for (int count = 0; count < 10; ++count) {
    step([&] { writer_.scatter(100); });
    catch_up(mirror);
  }
  EXPECT_THAT(mirror.steps(), testing::ElementsAre(Step(8), Step(9), Step(10)));
  EXPECT_EQ(mirror.dropped(), 7U);
  expect_exact_checkpoints(mirror);
}

TEST_F(MirrorTest, RecoversWhenItMissesAChange) {
  Mirror mirror(*transfer_, space_.bytes(), {.steps = 20, .undo_bytes = limits::kWorldBytes});
  catch_up(mirror);
  capture_.begin_step();
  world_.bytes()[0] = 1;
  capture_.end_step();
  ++step_;
  // A scan that was cut off could post the change again, after it has been taken away.
  ASSERT_TRUE(
      scanned_.wait_until([&] { return capture_feed_->hash_of(step_).has_value(); }, 10min));
  hashes_[step_] = *capture_.settle();
  QuarterSets lost{};
  capture_feed_->take_changed(0, lost);
  EXPECT_EQ(catch_up(mirror), Step(1));
  expect_exact_checkpoints(mirror);
}

TEST_F(MirrorTest, EachCheckpointShowsOneStepWhileTheGameRunsOn) {
  Mirror mirror(*transfer_, space_.bytes(), {.steps = 1'000'000, .undo_bytes = 64 * limits::kMiB});
  std::atomic<int> made = 0;
  Bell made_one;
  {
    const std::jthread uplink([&](const std::stop_token& stop) {
      for (std::optional<Step> last; !stop.stop_requested(); std::this_thread::sleep_for(20us)) {
        const std::optional<Step> step = mirror.catch_up();
        if (step && std::exchange(last, step) != step) ++made;
        if (step) made_one.ring();
        // As the room changes the copy.
        std::vector<char> block(kBlockBytes);
        EXPECT_TRUE(!last || mirror.read_block(*last, made % 5, block));
      }
    });
    for (int count = 1; made < 100; ++count) {
      const int made_before = made;
      step([&] { writer_.step(); });
      writer_.idle();
      if (count % 100 != 0) continue;
      ASSERT_TRUE(made_one.wait_until([&] { return made > made_before; }, 10min));
    }
  }
  EXPECT_THAT(mirror.steps(), testing::Not(testing::IsEmpty()));
  expect_exact_checkpoints(mirror);
}

}  // namespace
}  // namespace tickrec::capture
