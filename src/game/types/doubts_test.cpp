#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/files.hpp"
#include "game/loader/private_room.hpp"
#include "game/types/hand_over.hpp"

namespace tickrec::types {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::ThrowsMessage;

std::string library(std::string_view variant) {
  return fmt::format("{}/tests/games/hoarder_{}.so", TICKREC_BUILD_DIR, variant);
}

// The notes of a hand-over, from a world that keeps a pointer in this way.
std::vector<std::string> hand_over(std::string_view way, std::string_view variant,
                                   uint64_t seed = 1) {
  Bytes world;
  {
    game::PrivateRoom room(library("original"));
    room.create(seed, std::string(way));
    world = room.world();
  }
  const Program original(read_file(library("original")));
  const Program patched(read_file(library(variant)));
  const HandOver plan(original, patched);
  game::PrivateRoom room(library(variant));
  room.map(plan.world_bytes(world), world);
  return plan.apply(world, room.game());
}

auto doubts(const std::string& words) {
  return Contains(AllOf(HasSubstr(words), HasSubstr("cannot be trusted")));
}

TEST(Doubts, AHiddenPointerToWhatMovesIsNamed) {
  for (const char* way : {"high tag", "low tag", "unaligned"}) {
    EXPECT_THAT(hand_over(way, "unoptimised"), doubts("a tagged or unaligned pointer to")) << way;
  }
  EXPECT_THAT(hand_over("tagged coin", "new_field"), doubts("pointer to coins[2]"));
}

TEST(Doubts, ATableWhoseKeysMoveIsNamed) {
  EXPECT_THAT(hand_over("hash key", "unoptimised"), doubts("World::by_function"));
  EXPECT_THAT(hand_over("tree key", "new_field"), doubts("World::by_coin"));
}

TEST(Doubts, ThereAreNoneAboutWhatStaysWhereItIs) {
  for (const char* way : {"high tag", "low tag", "unaligned", "hash key"})
    EXPECT_THAT(hand_over(way, "original"), IsEmpty()) << way;
  for (const char* way : {"tagged coin", "tree key", "lambda", "freed"})
    EXPECT_THAT(hand_over(way, "unoptimised"), ElementsAre(kUnseenPointers)) << way;
  EXPECT_THAT(hand_over("", "new_field"), Not(doubts("")));
}

// Six of these bytes spell an address among the 20 MB of coins about three times in each world.
TEST(Doubts, FortyMegabytesOfNoiseRaiseNone) {
  for (uint64_t seed = 1; seed <= 3; ++seed)
    EXPECT_THAT(hand_over("noise", "new_field", seed), Not(doubts(""))) << seed;
}

TEST(Doubts, RenumberedLambdasAreRefusedOnlyIfTheWorldHoldsOne) {
  for (const char* variant : {"new_lambda", "swapped_lambdas"}) {
    EXPECT_THAT([&] { hand_over("lambda", variant); },
                ThrowsMessage<Error>(HasSubstr("adds, removes or reorders lambdas")))
        << variant;
    EXPECT_THAT(hand_over("", variant), Each(kUnseenPointers));
  }
  EXPECT_THAT(hand_over("lambda", "edited_lambda"), Each(kUnseenPointers));
}

}  // namespace
}  // namespace tickrec::types
