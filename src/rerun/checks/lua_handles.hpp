#pragma once

#include <lua.hpp>

#include "state/types/value.hpp"

// A handle is a value that a check can compare, print and use as a key, but not look into: a
// script's userdata, coroutine or function, or a pointer to void or to a type that is not known.
// Two are one Lua value if they print alike, in any steps.
namespace tickrec::rerun {

void open_handles(lua_State* lua);
// For a scalar that reads as a text: whether that is only its description.
bool is_handle(const types::Value& value);
void push_handle(lua_State* lua, const types::Value& value, std::string description);
// What `type` says of it. Null if that is no handle.
const char* type_of_handle(lua_State* lua, int index);
// For two different operands at the foot of the stack, of which one is a handle. A script's equals
// the text that it prints as, with its address or without. Throws kInvalid if a pointer meets
// anything but another such.
bool equals_handle(lua_State* lua);

}  // namespace tickrec::rerun
