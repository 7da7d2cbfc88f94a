#include "rerun/process/changed_lines.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tickrec::rerun {
namespace {

TEST(ChangedLines, OnlyTheLinesThatChangedAreListed) {
  std::vector<char> page(capture::kPageBytes), sent(page);
  page[kLineBytes] = page.back() = 1;
  EXPECT_EQ(copy_changed_lines(page.data(), sent.data()), LineSet{1} << 1 | LineSet{1} << 63);
  EXPECT_EQ(copy_changed_lines(page.data(), sent.data()), 0);
}

TEST(ChangedLines, TheRunsKeepAViewEqualToItsWorld) {
  std::mt19937 random(1);
  std::vector<char> world(capture::kPageBytes);
  std::vector<char> view(world.size(), 'x'), sent(view);
  for (int step = 0; step < 500; ++step) {
    for (int write = 0; write < step; ++write) ++world[random() % world.size()];
    for_each_run(world.data(), copy_changed_lines(world.data(), sent.data()),
                 [&](std::span<char> run) {
                   std::ranges::copy(run, view.begin() + (run.data() - world.data()));
                 });
    ASSERT_EQ(view, world);
  }
}

}  // namespace
}  // namespace tickrec::rerun
