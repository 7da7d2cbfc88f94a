#include "schedule/split.hpp"

#include <gtest/gtest.h>

namespace tickrec::schedule {
namespace {

using namespace std::chrono_literals;

std::vector<WorkerLoad> workers_with(std::initializer_list<float> spare_cores, unsigned slots = 2) {
  std::vector<WorkerLoad> workers;
  for (const float cores : spare_cores) {
    WorkerLoad& worker = workers.emplace_back();
    worker.set_address(std::to_string(workers.size()));
    worker.set_slots(slots);
    worker.set_spare_cores(cores);
  }
  return workers;
}

struct Split : testing::Test {
  Split() {
    for (uint64_t point = 200; point < 900; point += 100) window.points.emplace_back(point);
  }
  std::vector<PlannedPiece> plan(const std::vector<WorkerLoad>& workers) const {
    std::vector<PlannedPiece> pieces = plan_pieces(window, workers);
    Step reached = window.steps.first;
    for (const PlannedPiece& piece : pieces)
      EXPECT_EQ(piece.steps.first, std::exchange(reached, piece.steps.last));
    EXPECT_EQ(reached, window.steps.last);
    return pieces;
  }

  Window window{.steps = {Step(100), Step(900)}, .time_to_play = 4s, .time_to_open = 20ms};
};

TEST_F(Split, UsesEveryIdleCoreOfOneWorkerOrOfSeveral) {
  EXPECT_EQ(plan(workers_with({1, 1, 1, 1})).size(), 4);
  EXPECT_EQ(plan(workers_with({4}, 8)).size(), 4);
}

TEST_F(Split, GivesMoreToAQuickerWorkerAndNothingToOneThatWouldEndLast) {
  const std::vector<PlannedPiece> pieces = plan(workers_with({0.34F, 0.05F, 1}));
  ASSERT_EQ(pieces.size(), 2);
  EXPECT_EQ(pieces[0].worker, "3");
  EXPECT_EQ(pieces[0].steps.last, Step(700));
  EXPECT_EQ(pieces[1].worker, "1");
}

TEST_F(Split, FetchesFewDearWorldsHoweverManyWorkersAreIdle) {
  window.time_to_open = 300ms;
  EXPECT_EQ(plan(workers_with({1, 1, 1, 1, 1, 1, 1, 1})).size(), 2);
}

TEST_F(Split, LeavesWholeWhatGainsNothingOrMayNotBeSplit) {
  const std::vector<WorkerLoad> idle = workers_with({1, 1, 1, 1});
  EXPECT_EQ(plan(workers_with({1})).size(), 1);
  window.most_pieces = 1;
  EXPECT_EQ(plan(idle).size(), 1);
  window.most_pieces = 8;
  window.time_to_open = 5s;
  EXPECT_EQ(plan(idle).size(), 1);
  window = {.steps = {Step(5), Step(5)}};
  EXPECT_EQ(plan(idle).size(), 1);
}

}  // namespace
}  // namespace tickrec::schedule
