#pragma once

#include <lua.hpp>

#include "rerun/process/watchdog.hpp"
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

// lua_call(), which the watchdog may abandon.
inline void call_watched(lua_State* lua, int arguments, int results) {
  const Abandonable yes(true);
  lua_call(lua, arguments, results);
}

// Lets a C function throw Error, and its text become a Lua error with the check's line.
template <lua_CFunction function>
int guarded(lua_State* lua) {
  const Abandonable no(false);
  try {
    return function(lua);
  } catch (const std::exception& error) {
    return luaL_error(lua, "%s", error.what());
  }
}
// As `if` takes it. Throws kInvalid for a pointer to a bool that is false, which may mean either.
bool is_true(lua_State* lua, int condition);

}  // namespace tickrec::rerun
