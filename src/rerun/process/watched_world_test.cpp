#include "rerun/process/watched_world.hpp"

#include <gtest/gtest.h>

#include <random>

#include "sdk/capture/page_hash.hpp"

namespace tickrec::rerun {
namespace {

constexpr size_t kPages = 600;

TEST(WatchedWorld, WhatItHasSavedStaysAsItWas) {
  const auto file = std::make_shared<WorldFile>();
  file->clear(kPages * capture::kPageBytes);
  WatchedWorld world(file);
  std::mt19937_64 random(1);
  for (int step = 0; step < 60; ++step) {
    Answer answer;
    for (size_t page = random() % 100; page < kPages; page += 1 + random() % 200) {
      answer.add_pages(page);
      answer.add_lines(random());
    }
    const Bytes before(world.view());
    const std::shared_ptr<WorldFile> saved = world.save();
    EXPECT_EQ(saved == file, step == 0);
    world.take(answer, [&](std::span<char> run) { std::ranges::generate(run, std::ref(random)); });
    ASSERT_TRUE(saved->view() == before && world.view() != before) << step;
  }
  EXPECT_EQ(file->view().find_first_not_of('\0'), BytesView::npos);
}

}  // namespace
}  // namespace tickrec::rerun
