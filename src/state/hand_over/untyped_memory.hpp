#pragma once

#include "state/compare/build_pair.hpp"
#include "state/types/census.hpp"

namespace tickrec::types {

// Only values whose types are known can be rebuilt. Returns a note for each changed type that
// memory of no known type could hold. Throws kRefused if a pointer to a member would be out of
// date.
std::vector<std::string> check_untyped_memory(BuildPair& builds, TypedWorld& original,
                                              const Census& census);

}  // namespace tickrec::types
