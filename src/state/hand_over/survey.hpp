#pragma once

#include <set>

#include "state/compare/build_pair.hpp"
#include "state/types/census.hpp"

namespace tickrec::types {

// The types of a world of `builds`' original, each with what the other build makes of it. The
// globals that are `left_out` lead to nothing.
Census survey(BuildPair& builds, TypedWorld& world, const std::set<const elf::Symbol*>& left_out);

}  // namespace tickrec::types
