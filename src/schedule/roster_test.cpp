#include "schedule/roster.hpp"

#include <gmock/gmock.h>

#include "sim/universe.hpp"

namespace tickrec::schedule {
namespace {

using namespace std::chrono_literals;

struct RosterTest : testing::Test {
  static constexpr int kQuick = 12;

  // Of the last caller's list.
  ptrdiff_t quick_ones_listed(int callers, os::Duration gap) {
    protocol::ListWorkers request;
    request.set_most(kUsuallyListed);
    protocol::ListWorkers::Reply reply;
    while (callers-- > 0) {
      universe.run_for(gap);
      for (size_t number = 0; number < kMostListed; ++number) {
        WorkerLoad worker;
        worker.set_address(fmt::format("w{}", number));
        worker.set_slots(2);
        worker.set_spare_cores(number < kQuick ? 1 : 0.4);
        roster.hear(worker);
      }
      reply = roster.list(request);
    }
    EXPECT_EQ(reply.workers_size(), kUsuallyListed);
    return std::ranges::count(reply.workers(), 1, &WorkerLoad::spare_cores);
  }

  sim::Universe universe;
  sim::Process process{universe, "seed"};
  Roster roster{process.host()};
};

TEST_F(RosterTest, NamesEveryQuickWorkerExceptInARush) {
  EXPECT_EQ(quick_ones_listed(20, 1s), kQuick);
  EXPECT_LT(quick_ones_listed(5, 30ms), kQuick / 2);
  EXPECT_EQ(quick_ones_listed(1, 2s), kQuick);
}

TEST_F(RosterTest, ManyCallersAreNoRushIfThatIsUsual) {
  EXPECT_EQ(quick_ones_listed(300, 50ms), kQuick);
}

}  // namespace
}  // namespace tickrec::schedule
