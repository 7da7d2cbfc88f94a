// How the compiler has laid out a container's elements. Their types do not tell: debug information
// does not say that a struct is packed.
#pragma once

#include "state/types/debug_index.hpp"

namespace tickrec::types {

// The std::pair of a map's key and value. Nothing if no code makes one.
std::optional<Dwarf_Die> find_pair(const DebugIndex& index, Dwarf_Die key, Dwarf_Die value);

// Where a node of the template `node` keeps such an element. Nothing if no code makes one.
std::optional<uint64_t> find_place_in_node(const DebugIndex& index, std::string_view node,
                                           Dwarf_Die element);

}  // namespace tickrec::types
