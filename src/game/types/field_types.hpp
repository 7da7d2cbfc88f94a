#pragma once

#include "game/types/type_changes.hpp"

namespace tickrec::types {

// Refuses if a field of this described struct changes its type in a way that the schema does not
// show. The layouts are the struct's.
void check_field_types(const Match& match, const DebugTypes::Layout& original,
                       const DebugTypes::Layout& patched, const TypeChanges& changes);

}  // namespace tickrec::types
