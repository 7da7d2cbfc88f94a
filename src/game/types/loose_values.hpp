#pragma once

#include "game/types/extents.hpp"
#include "game/types/type_changes.hpp"

namespace tickrec::types {

// A value of a changed type is rebuilt only if a described container owns it. Throws kRefused if
// one of the changes' undescribed_pointers() leads to any other on the heap, or a vtable shows one.
void check_for_loose_values(const WorldView& original, const Extents& described,
                            const TypeChanges& changes);

}  // namespace tickrec::types
