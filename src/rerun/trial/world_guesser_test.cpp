#include "rerun/trial/world_guesser.hpp"

#include <gtest/gtest.h>

#include "rerun/process/changed_lines.hpp"
#include "rerun/process/watched_world.hpp"
#include "sdk/capture/page_hash.hpp"
#include "state/hand_over/hand_over.hpp"
#include "state/types/zoo_fixture.hpp"

namespace tickrec::rerun {
namespace {

namespace zoo = types::zoo;

constexpr uint64_t kFirstStep = 40;
constexpr uint64_t kLastStep = 70;

// The first step whose guess is not the original's world.
std::optional<uint64_t> first_wrong_guess(const std::string& variant) {
  std::map<uint64_t, Bytes> originals;
  for (uint64_t step = kFirstStep; step <= kLastStep; ++step) originals[step] = zoo::world_at(step);
  const Bytes& start = originals[kFirstStep];
  const auto file = std::make_shared<WorldFile>();
  file->clear(start.size());
  file->write(0, start);
  WatchedWorld guessed(file);
  guessed.leave_file(start.size());

  const types::HandOver hand_over(zoo::program("original"), zoo::program(variant));
  game::PrivateRoom room(zoo::library(variant));
  room.map(hand_over.world_bytes(start), start);
  hand_over.carry_out(start, room.game());
  Bytes patched(room.world());
  WorldGuesser world_guesser(
      [&](uint64_t offset, uint64_t size) { return guessed.edit(offset, size); },
      capture::hash_from_scratch(start), {zoo::program("original"), guessed.view()},
      {zoo::program(variant), patched});
  for (uint64_t step = kFirstStep + 1; step <= kLastStep; ++step) {
    zoo::step(room.game(), step);
    std::vector<std::span<char>> edits;
    for (size_t at = 0; at < patched.size(); at += capture::kPageBytes) {
      for_each_run(&patched[at], copy_changed_lines(&room.world()[at], &patched[at]),
                   [&](std::span<char> run) { edits.push_back(run); });
    }
    guessed.begin_step();
    const StateHash hash = world_guesser.repeat(edits);
    EXPECT_EQ(hash, capture::hash_from_scratch(guessed.view())) << step;
    if (guessed.view() == originals[step]) continue;
    guessed.undo_step();
    EXPECT_TRUE(guessed.view() == originals[step - 1]) << step;
    return step;
  }
  return std::nullopt;
}

TEST(WorldGuesser, FollowsAPatchThatMovesCodeAndGlobals) {
  EXPECT_EQ(first_wrong_guess("new_global"), std::nullopt);
}

TEST(WorldGuesser, GoesWrongWhereThePatchDiffersAndCanBeUndone) {
  EXPECT_EQ(first_wrong_guess("blip"), 60);
}

}  // namespace
}  // namespace tickrec::rerun
