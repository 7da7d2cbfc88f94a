// Tells whether a patch leaves some of the original's machine code as it is, wherever that now
// lies. Code that does the same in another way counts as changed.
#pragma once

#include <set>

#include "state/compare/build_pair.hpp"
#include "state/types/orderings.hpp"

namespace tickrec::types {

// The whole of each function that has one of these ranges, and what the ranges call and read.
// `replaced` are the constants that get the patch's values.
bool is_code_unchanged(BuildPair& builds, const CodeRanges& ranges,
                       const std::set<const elf::Symbol*>& replaced);
// With the game's own functions that it calls, but not the data that they read.
bool is_function_unchanged(BuildPair& builds, uint64_t address);
// Of any two functions, with the constants that they read, but without what they call.
bool have_same_body(BuildPair& builds, const elf::Symbol& original, const elf::Symbol& patched);
// Without what it calls or reads.
bool is_body_unchanged(BuildPair& builds, const elf::Symbol& function);

}  // namespace tickrec::types
