#pragma once

#include "game/loader/game.hpp"
#include "game/types/matches.hpp"

namespace tickrec::types {

// Where the values of a patch's new fields come from.
enum class Defaults : uint8_t {
  kNone,  // Only from a description's `construct`. Zero might be a value that the patch never gives
          // it.
  kZeros,    // For the root, which is compared with the one that the patch creates.
  kInPlace,  // The patch has constructed the value that is written over.
};

// Writes `count` values of the original's type as values of the patch's, in the patched world,
// field by field. Throws kRefused with a clause about "it".
void convert_values(const Match& match, const char* from, uint64_t to, uint64_t count,
                    Defaults defaults, game::Game& game);

}  // namespace tickrec::types
