#include "sdk/capture/guard.hpp"

#include <gmock/gmock.h>

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;
using enum Guard::Kind;

Guard guard_of(std::initializer_list<Guard::Kind> kinds) {
  Guard guard;
  for (const Guard::Kind kind : kinds) guard.set_kind(guard.regions(), kind);
  return guard;
}

TEST(Guard, TakesTheQuietestRegionsThatFit) {
  Guard guard = guard_of({kHuge, kSmall, kHuge, kHuge, kUnused, kHuge});
  const std::vector<uint16_t> busy_pages{400, 0, 10, 20, 0, 30};
  while (const auto best = guard.best_to_add(180us, busy_pages)) guard.set(*best, true);
  std::vector<std::pair<size_t, size_t>> runs;
  guard.for_each_run([&](size_t first, size_t end) { runs.emplace_back(first, end); });
  EXPECT_THAT(runs, testing::ElementsAre(std::pair(2, 6)));
  EXPECT_LE(guard.lift_time(), 180us);
  EXPECT_EQ(guard.least_left_out(180us), 2);
  EXPECT_EQ(guard.best_to_drop(busy_pages), 5);
}

TEST(Guard, TimingsPriceOnlyHugePagesAndOneStallDoesNotCount) {
  Guard guard = guard_of({kHuge, kSmall});
  guard.set(1, true);
  const Duration small_price = guard.lift_time();
  guard.set(0, true);
  for (const Duration time : {10us, 9000us, 12us, 14us, 11us}) {
    EXPECT_GT(guard.lift_time() - small_price, 50us);
    guard.note_lift(time);
  }
  EXPECT_EQ(guard.lift_time(), small_price + 14us);
}

}  // namespace
}  // namespace tickrec::capture
