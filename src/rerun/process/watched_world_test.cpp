#include "rerun/process/watched_world.hpp"

#include <gtest/gtest.h>

#include <random>

#include "sdk/capture/page_hash.hpp"

namespace tickrec::rerun {
namespace {

constexpr size_t kPages = 600;

Bytes bytes_of(const SavedWorld& saved) {
  EXPECT_EQ(saved.file_hash, capture::hash_from_scratch(saved.file->bytes()));
  Bytes world(saved.file->view());
  for (const Order& order : saved.overwrites) overwrite(world, order);
  return world;
}

// The steps write few pages at first, and in the end most.
TEST(WatchedWorld, SavesThisStepOrTheOneBeforeAndLeavesItsFileAlone) {
  const auto file = std::make_shared<WorldFile>();
  file->clear(kPages * capture::kPageBytes);
  WatchedWorld world(file);
  world.leave_file(file->view().size(), capture::hash_from_scratch(file->bytes()));
  std::mt19937_64 random(1);
  for (int step = 0; step < 60; ++step) {
    Answer answer;
    for (size_t page = random() % 100; page < kPages; page += 1 + random() % 200) {
      answer.add_pages(page);
      answer.add_lines(random());
    }
    const Bytes before(world.view());
    world.take(answer, [&](std::span<char> run) { std::ranges::generate(run, std::ref(random)); });
    const Bytes after(world.view());
    world.undo_step();
    ASSERT_TRUE(bytes_of(world.save()) == before) << step;
    world.undo_step();
    ASSERT_TRUE(bytes_of(world.save()) == after) << step;
  }
  EXPECT_EQ(file->view().find_first_not_of('\0'), BytesView::npos);
}

}  // namespace
}  // namespace tickrec::rerun
