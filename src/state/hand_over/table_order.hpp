#pragma once

#include <set>

#include "state/compare/build_pair.hpp"
#include "state/types/census.hpp"

namespace tickrec::types {

// A map or a set keeps the order that the original gave it. If the game's own code orders or hashes
// its keys, this throws kRefused unless some copy of that code is the same in both builds, with all
// that it calls and reads. `replaced` are the constants that get the patch's values.
void check_table_order(BuildPair& builds, const Census& census,
                       const std::set<const elf::Symbol*>& replaced);

}  // namespace tickrec::types
