#pragma once

#include <exception>
#include <lua.hpp>
#include <string_view>

#include "rerun/process/watchdog.hpp"

namespace tickrec::rerun {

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
    int level = 1;
    for (lua_Debug call; lua_getstack(lua, level, &call) != 0 &&
                         lua_getinfo(lua, "l", &call) != 0 && call.currentline < 0;)
      ++level;
    luaL_where(lua, level);
    lua_pushstring(lua, error.what());
    lua_concat(lua, 2);
    return lua_error(lua);
  }
}

// Of a string.
inline std::string_view text_at(lua_State* lua, int index) {
  size_t size = 0;
  const char* const text = lua_tolstring(lua, index, &size);
  return {text, size};
}

// A type of userdata, whose metatable is out of a check's reach.
inline void define_type(lua_State* lua, const char* name, const luaL_Reg* methods) {
  luaL_newmetatable(lua, name);
  luaL_setfuncs(lua, methods, 0);
  lua_pushboolean(lua, 0);
  lua_setfield(lua, -2, "__metatable");
  lua_pop(lua, 1);
}

// A table that does not keep its values alive.
inline void push_weak_table(lua_State* lua) {
  lua_newtable(lua);
  lua_createtable(lua, 0, 1);
  lua_pushliteral(lua, "v");
  lua_setfield(lua, -2, "__mode");
  lua_setmetatable(lua, -2);
}

// Of a table that is used as a stack, and has its height at index 0. Returns the old height.
inline lua_Integer move_top(lua_State* lua, int stack, lua_Integer by) {
  lua_rawgeti(lua, stack, 0);
  const lua_Integer before = lua_tointeger(lua, -1);
  lua_pushinteger(lua, before + by);
  lua_rawseti(lua, stack, 0);
  lua_pop(lua, 1);
  return before;
}

// Puts `function` in the place of one of a library's, which it can reach by call_original().
inline void replace_function(lua_State* lua, const char* library, const char* name,
                             lua_CFunction function) {
  lua_getglobal(lua, library);
  lua_getfield(lua, -1, name);
  lua_pushcclosure(lua, function, 1);
  lua_setfield(lua, -2, name);
  lua_pop(lua, 1);
}

// With all that is on the stack. Returns the number of results.
inline int call_original(lua_State* lua) {
  lua_pushvalue(lua, lua_upvalueindex(1));
  lua_insert(lua, 1);
  lua_call(lua, lua_gettop(lua) - 1, LUA_MULTRET);
  return lua_gettop(lua);
}

}  // namespace tickrec::rerun
