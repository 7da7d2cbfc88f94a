#pragma once

#include "state/compare/build_pair.hpp"
#include "state/types/census.hpp"

namespace tickrec::types {

// Nothing says whether an array that keeps its length is indexed by an enum that is renumbered.
// This throws kRefused if one may be, and its values would then have to change places.
void check_enum_arrays(const BuildPair& builds, const TypedWorld& world, const Census& census);

}  // namespace tickrec::types
