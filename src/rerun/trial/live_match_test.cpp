#include "rerun/trial/live_match.hpp"

#include <gtest/gtest.h>

#include "sdk/capture/hasher.hpp"
#include "state/hand_over/hand_over.hpp"
#include "state/types/zoo_fixture.hpp"

namespace tickrec::rerun {
namespace {

namespace zoo = types::zoo;

constexpr uint64_t kFirstStep = 40;
constexpr uint64_t kFirstKeptStep = 45;
constexpr uint64_t kLastStep = 70;

std::optional<uint64_t> first_step_unlike_live(const std::string& variant) {
  std::map<uint64_t, StateHash> live;
  for (uint64_t step = kFirstStep; step <= kLastStep; ++step)
    live[step] = capture::hash_from_scratch(zoo::world_at(step));
  Bytes start = zoo::world_at(kFirstStep);
  const types::HandOver hand_over(zoo::program("original"), zoo::program(variant));
  game::PrivateRoom room(zoo::library(variant));
  room.map(hand_over.world_bytes(start), start);
  const BytesView world = room.world();
  capture::Hasher hasher({const_cast<char*>(world.data()), world.size()}, capture::Tracking::kScan);
  hand_over.carry_out(start, room.game());
  hasher.update();

  LiveMatch match({zoo::program("original"), start}, start, live[kFirstStep],
                  {zoo::program(variant), world}, hasher.changed_pages());
  hasher.on_change = [&](auto page, uint64_t hash) { match.note_change(page, hash); };
  Bytes kept;
  for (uint64_t step = kFirstStep + 1; step <= kLastStep; ++step) {
    zoo::step(room.game(), step);
    hasher.update();
    const bool matches = match.has_hash(live[step]);
    if (step == kFirstKeptStep) match.write_all_steps(kept = start);
    if (step > kFirstKeptStep && matches) match.write_last_step(kept);
    if (step >= kFirstKeptStep) {
      EXPECT_EQ(capture::hash_from_scratch(kept), live[matches ? step : step - 1]) << step;
    }
    if (!matches) return step;
  }
  return std::nullopt;
}

TEST(LiveMatch, FollowsAPatchThatMovesCodeAndGlobals) {
  EXPECT_EQ(first_step_unlike_live("new_global"), std::nullopt);
}

TEST(LiveMatch, EndsAtADifferenceOfOneStep) { EXPECT_EQ(first_step_unlike_live("blip"), 60); }

}  // namespace
}  // namespace tickrec::rerun
