#pragma once

#include "game/types/matches.hpp"
#include "game/types/world_view.hpp"

namespace tickrec::types {

// A number that is the same for equal values in either build, wherever they are. It pairs the keys
// of two hash tables, or the rows of two tables, which are then compared in full. Throws kDamaged.
uint64_t fingerprint_of(const WorldView& world, const Match& match, Side side, uint64_t address);

}  // namespace tickrec::types
