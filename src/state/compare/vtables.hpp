// A class's vtable is a row of tables, one for each vtable pointer of its objects. A patch that
// moves virtual functions or bases moves those tables within it.
#pragma once

#include "state/compare/build_pair.hpp"

namespace tickrec::types {

// The vtable that this address is in, if it is one that an object's vtable pointer may hold.
const elf::Symbol* vtable_entered_at(const Program& program, uint64_t address);
// For such an address of the original's: what the same base's pointer holds in the patch.
std::optional<uint64_t> translate_vtable_pointer(BuildPair& builds, const elf::Symbol& vtable,
                                                 uint64_t address);
// Whether the place of a virtual function, which a pointer to a member holds, may be another.
bool moves_virtual_functions(BuildPair& builds);

}  // namespace tickrec::types
