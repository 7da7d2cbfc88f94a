#pragma once

#include <set>
#include <string>

#include "state/compare/build_pair.hpp"
#include "state/types/census.hpp"

namespace tickrec::types {

// Names the state that the patch would have in this world and the original has not: new globals,
// new fields and whatever has grown. A type that the world has no value of has no past to lose.
std::set<std::string> new_state_of(const BuildPair& builds, const Census& census);

}  // namespace tickrec::types
