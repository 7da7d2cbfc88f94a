#include "sdk/capture/protector.hpp"

#include <gmock/gmock.h>

#include <semaphore>

namespace tickrec::capture {
namespace {

using testing::ElementsAre;

// Stands in for the kernel. On the protector's own thread, each call lasts until it is let go.
class ProtectorTest : public testing::Test {
 protected:
  static constexpr size_t kPages = 100 * kBlockPages;
  static constexpr size_t kFar = 50 * kBlockPages;
  using Call = std::pair<size_t, size_t>;

  ProtectorTest() { hashes_.refresh({}); }
  ~ProtectorTest() override { let_go_.release(100); }

  // A step after which `count` pages are open at the start of the world, and as many far into it.
  void step(size_t count) {
    hashes_.refresh({});
    protector_->begin_step();
    hashes_.mark_stale(0, count);
    hashes_.mark_stale(kFar, kFar + count);
    protector_->end_step(hashes_, kPages, {});
  }

  void protect(size_t first, size_t end) {
    if (std::this_thread::get_id() == tick_thread_) {
      on_tick_thread_.emplace_back(first, end);
      return;
    }
    in_background_.emplace_back(first, end);
    entered_.release();
    let_go_.acquire();
  }

  const std::thread::id tick_thread_ = std::this_thread::get_id();
  std::vector<Call> on_tick_thread_;
  std::vector<Call> in_background_;
  std::counting_semaphore<> entered_{0};
  std::counting_semaphore<> let_go_{0};

  Mapping world_{kPages * kPageBytes};
  std::unique_ptr<CaptureFeed> capture_feed_ = std::make_unique<CaptureFeed>();
  PageHashes hashes_{world_.bytes(), *capture_feed_, [](Step) {}};
  std::optional<Protector> protector_{std::in_place, kPages,
                                      std::bind_front(&ProtectorTest::protect, this)};
};

TEST_F(ProtectorTest, ProtectsTheOpenBlocksInTheBackground) {
  let_go_.release(2);
  step(20);
  entered_.acquire();
  entered_.acquire();
  EXPECT_THAT(in_background_, ElementsAre(Call(0, kBlockPages), Call(kFar, kFar + kBlockPages)));
  EXPECT_THAT(on_tick_thread_, ElementsAre());
}

TEST_F(ProtectorTest, AStepHashesTheRangeUnderWayAndCallsOffTheRest) {
  step(20);
  entered_.acquire();
  for (int count = 0; count < 2; ++count) {
    step(0);
    EXPECT_EQ(hashes_.stale(0), ~PageSet{0});
    EXPECT_EQ(hashes_.stale_pages(), kBlockPages);
  }
  let_go_.release(2);
  protector_.reset();
  EXPECT_THAT(in_background_, ElementsAre(Call(0, kBlockPages)));
}

TEST_F(ProtectorTest, TheTickThreadTakesOverOnlyFromAThreadThatDoesNotKeepUp) {
  step(20);
  entered_.acquire();
  step(20);
  step(20);
  EXPECT_THAT(on_tick_thread_, ElementsAre());
  step(20);
  EXPECT_THAT(on_tick_thread_, ElementsAre(Call(0, kBlockPages), Call(kFar, kFar + kBlockPages)));
}

}  // namespace
}  // namespace tickrec::capture
