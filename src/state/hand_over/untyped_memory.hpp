#pragma once

#include "state/compare/build_pair.hpp"
#include "state/types/census.hpp"

namespace tickrec::types {

// Only values whose types are known can be rebuilt. Throws kRefused if memory of no known type, or
// a pointer to a member, could hold one that the patch changes.
void check_untyped_memory(BuildPair& builds, TypedWorld& original, const Census& census);

}  // namespace tickrec::types
