#pragma once

#include "state/compare/build_pair.hpp"
#include "state/types/census.hpp"

namespace tickrec::types {

// A field, a global or an enumerator that takes the place of one that is gone may be its new name,
// or something else, which must not get its value. Throws kRefused if the world has such a one,
// unless the builds have the same code and so use it alike.
void check_renames(const BuildPair& builds, const WorldView& original, const Census& census);

}  // namespace tickrec::types
