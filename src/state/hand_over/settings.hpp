// Tells the globals that are part of a game's state from the constants that only configure it.
#pragma once

#include <set>

#include "state/compare/build_pair.hpp"
#include "state/types/heap_blocks.hpp"

namespace tickrec::types {

// Whether play can change neither it nor anything that it leads to.
bool is_setting(const elf::Symbol& global, const Type& type, bool is_const);

// Whether a global still holds the value that it has in its library's file.
bool is_as_linked(const WorldView& world, const elf::Symbol& global);

// The original's constants for which the patch's constructors make other values. The world keeps
// its own copy of any other. `patched` has the original's
// heap, and the globals that its own constructors made. Throws kRefused if the world points into
// one of those constants, or the patch's own globals point into a copy of one that the world keeps.
std::set<const elf::Symbol*> settings_to_replace(BuildPair& builds, const WorldView& original,
                                                 const WorldView& patched);

}  // namespace tickrec::types
