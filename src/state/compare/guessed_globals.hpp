#pragma once

#include <set>

#include "state/compare/build_pair.hpp"
#include "state/types/world_view.hpp"

namespace tickrec::types {

// The indexes of those of `builds.globals()` that may be paired wrongly: statics of one name in one
// function, which go by their order, and a name that is now in another function, scope or file. A
// pair is beyond doubt if the patch changes no function that uses it.
std::vector<size_t> find_guessed_globals(BuildPair& builds);

// Those of them, by the original's symbol, that are the statics of one template, if both builds
// have the same instances of it and no other pairing of those would make these worlds equal.
std::set<const elf::Symbol*> find_unequal_however_paired(const BuildPair& builds,
                                                         Both<const WorldView*> worlds);

}  // namespace tickrec::types
