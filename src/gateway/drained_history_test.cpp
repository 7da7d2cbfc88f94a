// A drain is not over while its recorder has history that too few others have.
#include <gtest/gtest.h>

#include "gateway/small_cluster.hpp"

namespace tickrec::gateway::testing {
namespace {

using protocol::Drain;

struct DrainedHistory : SmallCluster {
  bool is_safe(Drain::Change change = Drain::NONE) {
    Drain request;
    request.set_recorder("a:1");
    request.set_change(change);
    return ask(request)->safe_to_stop();
  }
  void cut_off_from_recorders() {
    for (const char* other : {"b", "c", "d", "e", "f"}) universe.wires.cut("a", other);
  }
  size_t other_copies_of(const protocol::Store& stored) {
    protocol::Fetch fetch;
    fetch.add_ids(stored.pieces().rbegin()->objects(0));
    return std::ranges::count_if(std::array{"b", "c", "d", "e", "f"}, [&](const char* other) {
      auto fetched = ask(fetch, other);
      return fetched && !fetched->objects(0).empty();
    });
  }
  void expect_to_end_with(const protocol::Store& stored, size_t copies) {
    universe.run_for(1min);
    EXPECT_TRUE(is_safe());
    EXPECT_GE(other_copies_of(stored), copies);
  }
};

TEST_F(DrainedHistory, IsWaitedForHoweverManyOrdersFail) {
  const protocol::Store history = store_history({"a"});
  cut_off_from_recorders();
  is_safe(Drain::START);
  universe.run_for(5min);
  EXPECT_FALSE(is_safe());
  universe.wires.heal();
  expect_to_end_with(history, 3);
}

TEST_F(DrainedHistory, IsWaitedForWhileNoRecorderCanTakeIt) {
  const protocol::Store history = store_history({"a"});
  is_safe(Drain::START);
  for (const char* other : {"d", "e", "f"}) running.erase(other);
  universe.run_for(2min);
  EXPECT_FALSE(is_safe());
  for (const char* other : {"d", "e", "f"}) start_recorder(other);
  expect_to_end_with(history, 3);
}

TEST_F(DrainedHistory, IsMovedThoughItsRecorderFallsSilentForAWhile) {
  const protocol::Store history = store_history({"a"});
  is_safe(Drain::START);
  universe.run_for(kSettle - 500ms);
  universe.wires.isolate("a");
  universe.run_for(kGrace - 2s);
  EXPECT_FALSE(is_safe());
  universe.wires.heal();
  expect_to_end_with(history, 3);
}

TEST_F(DrainedHistory, DoesNotKeepTheDrainOfADeadRecorderWaiting) {
  store_history({"a"});
  universe.run_for(kSettle);
  running.erase("a");
  is_safe(Drain::START);
  universe.run_for(2 * kGrace);
  EXPECT_TRUE(is_safe());
}

TEST_F(DrainedHistory, IncludesAScreenshotHoweverManyOrdersFail) {
  protocol::Store screenshot = store_history({"a", "b", "c", "d"});
  screenshot.clear_pieces();
  screenshot.clear_objects();
  screenshot.add_objects(user.host().random.bytes(100));
  *screenshot.add_pieces() =
      format::pack(format::Piece::SCREENSHOT, {}, {format::Object(screenshot.objects(0))}).piece;
  ASSERT_TRUE(ask(screenshot, "a"));
  cut_off_from_recorders();
  is_safe(Drain::START);
  universe.run_for(5min);
  EXPECT_FALSE(is_safe());
  universe.wires.heal();
  expect_to_end_with(screenshot, 1);
}

}  // namespace
}  // namespace tickrec::gateway::testing
