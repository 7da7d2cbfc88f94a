// Finds the code that orders or hashes a table's keys, wherever the compiler has inlined it.
#pragma once

#include <functional>

#include "state/types/debug_index.hpp"
#include "state/types/type.hpp"

namespace tickrec::types {

// Whether none of the game's code has a part in how `ordering` treats `key`.
bool is_standard_ordering(const DebugIndex& index, Dwarf_Die ordering, Dwarf_Die key);

// The addresses of one copy of a function's instructions: where each run starts and ends.
using CodeRanges = std::vector<std::pair<uint64_t, uint64_t>>;

// For a table that has its `own_ordering` in this library. Stops at the first copy that `passes`.
bool has_copy_of_ordering(const DebugIndex& index, const Type& table,
                          const std::function<bool(const CodeRanges&)>& passes);

}  // namespace tickrec::types
