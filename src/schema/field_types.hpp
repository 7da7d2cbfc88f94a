#pragma once

#include "schema/type_changes.hpp"

namespace tickrec::schema {

// Refuses if a field of this described struct changes its type in a way that the schema does not
// show. The layouts are the struct's.
void check_field_types(const Match& match, const DebugTypes::Layout& original,
                       const DebugTypes::Layout& patched, const TypeChanges& changes);

}  // namespace tickrec::schema
