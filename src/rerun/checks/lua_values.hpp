#pragma once

#include <lua.hpp>

#include "rerun/checks/lua_plumbing.hpp"
#include "rerun/replay/inspection.hpp"

// How a check sees a step. Lua is built as C++ here, so its errors unwind like any exception.
namespace tickrec::rerun {

// Defines the type of the world's parts, and the function each().
void open_world_library(lua_State* lua);

// Pushes the world, and then the step. Parts of the world that were pushed earlier can no longer be
// read, since they would show this step's values and not the ones that the check meant to keep.
void push_world_and_step(lua_State* lua, const types::Value& root, const Sight& sight);

// After a step. Throws kInvalid if the check keeps a table that has an earlier step's part as a
// key. Returns how many entries it has looked at.
size_t refuse_old_keys(lua_State* lua);

// Throws kInvalid if that is a part of an earlier step's world.
void refuse_old_part(lua_State* lua, int argument);

// Of this step's world. Nothing is `nil`.
void push_world_value(lua_State* lua, const std::optional<types::Value>& value);
// The struct, list or pointer that a check holds there. Null if it is any other value.
const types::Value* object_at(lua_State* lua, int index);
// As a check's `==`. Throws kInvalid if that makes no sense for their types.
bool are_equal(lua_State* lua, int one, int other);
// As `if` takes it. Throws kInvalid for a zero, or a pointer to a bool that is false, which may
// mean either.
bool is_true(lua_State* lua, int condition);

}  // namespace tickrec::rerun
