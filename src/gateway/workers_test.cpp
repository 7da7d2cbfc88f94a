#include "gateway/workers.hpp"

#include <gmock/gmock.h>

#include "gateway/fake_fleet.hpp"

namespace tickrec::gateway {
namespace {

using namespace testing;

struct WorkersTest : ::testing::Test, FakeFleet {
  WorkersTest() {
    index.watchers.mark_changed = [this](const Mark& mark) { workers.review(mark); };
    add_recorders(3);
    for (size_t i = 0; i < kMarks; ++i) new_mark({0, 1, 2});
  }
  // How many marks the first `count` workers are offered. Each must go to its first choice.
  size_t enlist(int count, unsigned wanted) {
    size_t offered = 0;
    for (int i = 0; i < count; ++i) {
      protocol::Enlist request;
      request.set_address(fmt::format("w{}:1", i));
      request.set_wanted(wanted);
      const protocol::Enlist::Reply reply = workers.enlist(request);
      for (const Bytes& mark : reply.unproved())
        EXPECT_EQ(workers.ranked_for(mark).front(), request.address());
      offered += reply.unproved_size();
    }
    return offered;
  }

  static constexpr size_t kMarks = 3000;
  Workers workers{process.host().loop, index};
};

TEST_F(WorkersTest, EveryMarkIsOfferedOnceInFairShares) {
  enlist(30, 0);
  EXPECT_EQ(enlist(30, 150), kMarks);
  EXPECT_EQ(enlist(30, 150), 0);
}

TEST_F(WorkersTest, ASilentWorkersMarksGoToTheOthers) {
  enlist(30, 0);
  pass(kSilence - 1s);
  enlist(10, 0);
  pass(1s);
  EXPECT_EQ(enlist(10, kMarks), kMarks);
}

TEST_F(WorkersTest, AMarkThatIsNotProvedIsOfferedAgain) {
  EXPECT_EQ(enlist(1, kMarks), kMarks);
  pass(119s);
  EXPECT_EQ(enlist(1, kMarks), 0);
  pass(1s);
  EXPECT_EQ(enlist(1, kMarks), kMarks);
}

}  // namespace
}  // namespace tickrec::gateway
