#pragma once

#include <lua.hpp>
#include <string>

#include "state/types/value.hpp"

// Values that a check reads as texts, and that more than one text may mean: an enum's value has all
// its names, and a script's handle is "userdata", say, with its address or without.
namespace tickrec::rerun {

// What Lua's `type` says of the userdata, coroutine or function with that text. Null for another.
const char* type_of_handle(std::string_view text);
// To be called for each text that is read from the world, before the check gets it.
void complete_name(lua_State* lua, const types::Value& value, std::string& name);
// To be called before each step.
void forget_plain_texts(lua_State* lua);
// For two different values on the stack. A text does not say where it was read, so this throws
// kInvalid if the answer depends on that.
bool are_names_of_one_value(lua_State* lua, int one, int other);
// For two different values. Throws kInvalid if one is an enum's name, and the other is that name
// with its scope, as C++ writes it.
void refuse_scoped_name(lua_State* lua, int one, int other);
// For two values that are to be ordered. Throws kInvalid if they are names of an enum whose values
// are not in the order of the alphabet, unless this step has read one as a text too.
void refuse_order_of_names(lua_State* lua, int one, int other);
// Whether an enum that the check has read reads as that name when it is that number.
bool is_name_of(lua_State* lua, std::string_view name, int64_t number);

}  // namespace tickrec::rerun
