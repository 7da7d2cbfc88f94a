#pragma once

#include "game/compare/build_pair.hpp"
#include "game/types/census.hpp"

namespace tickrec::types {

// Only values whose types are known can be rebuilt. Throws kRefused if memory of no known type, or
// a pointer to a member, could hold one that the patch changes.
// Returns whether it took a block of bytes at its word, though a changed type would fit in it.
bool check_untyped_memory(const BuildPair& builds, TypedWorld& original, const Census& census);

}  // namespace tickrec::types
