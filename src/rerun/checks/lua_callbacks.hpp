#pragma once

#include <lua.hpp>

#include "state/types/value.hpp"

// A pointer to a function or a method reads as the text that it prints as. That text also equals
// the function's name.
namespace tickrec::rerun {

// For each scalar that the check reads, which is on top of the stack. The value's build must
// outlive the check.
void note_callback(lua_State* lua, const types::Value& value);
// Whether those are such a text, and another text that can only be meant as a name.
bool are_callback_and_name(lua_State* lua, int one, int other);
// For such a pair at the foot of the stack. Throws kInvalid if the build has no function of that
// name, or the callback's name is not known.
bool has_that_name(lua_State* lua);

}  // namespace tickrec::rerun
