// Joins a game's schema to the types in its debug information.
#pragma once

#include "state/types/type.hpp"

namespace tickrec::types {

// Whether `type` is a struct that has a member wherever the description has a field.
bool can_describe(const Type& description, const Type& type);

// Gives `type`, and what it leads to, what only their descriptions have: defaults for new fields,
// other names for members, and the meaning of a void*, an integer or a pointer and a count. Returns
// the type to use, which is the description if that says more.
const Type& add_description(const Type& type, const Type& description);

}  // namespace tickrec::types
