#include "rerun/changed_lines.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tickrec::rerun {
namespace {

TEST(ChangedLines, APageIsSentWholeOnceAndThenOnlyWhereItChanged) {
  std::vector<char> world(2 * world::kPageBytes);
  SentPages sent(world);
  EXPECT_EQ(sent.take_changes(1), ~LineSet{0});
  world[world::kPageBytes + kLineBytes] = world.back() = 1;
  EXPECT_EQ(sent.take_changes(1), LineSet{1} << 1 | LineSet{1} << 63);
  EXPECT_EQ(sent.take_changes(1), 0);
}

TEST(ChangedLines, TheRunsKeepAViewEqualToItsWorld) {
  std::mt19937 random(1);
  std::vector<char> world(world::kPageBytes);
  std::vector<char> view(world.size(), 'x');
  SentPages sent(world);
  for (int step = 0; step < 500; ++step) {
    for (int write = 0; write < step; ++write) ++world[random() % world.size()];
    for_each_run(world.data(), sent.take_changes(0), [&](std::span<char> run) {
      std::ranges::copy(run, view.begin() + (run.data() - world.data()));
    });
    ASSERT_EQ(view, world);
  }
}

}  // namespace
}  // namespace tickrec::rerun
