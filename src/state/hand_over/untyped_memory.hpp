#pragma once

#include "state/compare/build_pair.hpp"
#include "state/types/census.hpp"

namespace tickrec::types {

// The guess that a patch's `load` can read what the original saved, though its `save` is another.
constexpr std::string_view kNewSavedState = "the state that its new save and load keep";

// Only values whose types are known can be rebuilt. Throws kRefused if memory of no known type, or
// a pointer to a member, could hold one that the patch changes.
// Returns the places whose contents it could only guess: bytes in which a changed type would fit,
// and blocks that it takes for arrays.
std::set<std::string> check_untyped_memory(BuildPair& builds, TypedWorld& original,
                                           const Census& census);

}  // namespace tickrec::types
