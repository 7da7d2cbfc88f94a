#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/files.hpp"
#include "game/loader/private_room.hpp"
#include "state/hand_over/hand_over.hpp"

namespace tickrec::types {
namespace {

using testing::HasSubstr;

std::string library(std::string_view variant) {
  return fmt::format("{}/tests/games/hoarder_{}.so", TICKREC_BUILD_DIR, variant);
}

// Why a world that keeps a pointer in this way is not handed over. Empty if it is.
std::string refusal(std::string_view way, std::string_view variant, uint64_t seed = 1) {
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
  try {
    room.map(plan.world_bytes(world), world);
    plan.carry_out(world, room.game());
  } catch (const Error& error) {
    EXPECT_EQ(error.cause(), Cause::kRefused);
    return error.what();
  }
  return "";
}

TEST(HiddenPointers, AHiddenPointerToWhatMovesIsNamed) {
  for (const char* way : {"high tag", "low tag", "unaligned", "integer"})
    EXPECT_THAT(refusal(way, "unoptimised"), HasSubstr("unaligned or integer pointer to")) << way;
  EXPECT_THAT(refusal("tagged coin", "new_field"), HasSubstr("pointer to coins[2]"));
}

TEST(HiddenPointers, ATableWhoseKeysMoveIsNamed) {
  EXPECT_THAT(refusal("hash key", "unoptimised"), HasSubstr("by_function[0].first is a key"));
  EXPECT_THAT(refusal("tree key", "new_field"), HasSubstr("by_coin[0].first is a key"));
}

TEST(HiddenPointers, ThereAreNoneAboutWhatStaysWhereItIs) {
  for (const char* way : {"high tag", "low tag", "unaligned", "hash key"})
    EXPECT_EQ(refusal(way, "original"), "") << way;
  for (const char* way : {"tagged coin", "tree key", "lambda", "freed"})
    EXPECT_EQ(refusal(way, "unoptimised"), "") << way;
  EXPECT_EQ(refusal("", "new_field"), "");
}

// Six of these bytes spell an address among the 20 MB of coins about three times in each world.
TEST(HiddenPointers, FortyMegabytesOfNoiseRaiseNone) {
  for (uint64_t seed = 1; seed <= 3; ++seed)
    EXPECT_EQ(refusal("noise", "new_field", seed), "") << seed;
}

TEST(HiddenPointers, RenumberedLambdasAreRefusedOnlyIfTheWorldHoldsOne) {
  for (const char* variant : {"new_lambda", "swapped_lambdas"}) {
    EXPECT_THAT(refusal("lambda", variant), HasSubstr("adds, removes or reorders lambdas"))
        << variant;
    EXPECT_EQ(refusal("", variant), "");
  }
  EXPECT_EQ(refusal("lambda", "edited_lambda"), "");
}

}  // namespace
}  // namespace tickrec::types
