#pragma once

#include "game/compare/build_pair.hpp"
#include "game/types/census.hpp"

namespace tickrec::types {

// Only values whose types are known can be rebuilt. Throws kRefused if memory of no known type, or
// a pointer to a member, could hold one that the patch changes.
void check_untyped_memory(const BuildPair& builds, TypedWorld& original, Census& census);

}  // namespace tickrec::types
