#pragma once

#include <lua5.4/lua.hpp>

#include "brawl/field.hpp"

namespace brawl {

// rules.lua, running on a field. The top of that file lists what each may call in the other.
struct Script {
  Script(Field& field, uint64_t seed);

  template <typename... Arguments>
  void call(const char* function, const Arguments&... arguments) const {
    lua_getglobal(lua, function);
    (push(arguments), ...);
    check(lua_pcall(lua, sizeof...(arguments), 0, 0));
  }

  void push(uint64_t number) const { lua_pushinteger(lua, static_cast<lua_Integer>(number)); }
  void push(std::string_view text) const { lua_pushlstring(lua, text.data(), text.size()); }
  void check(int status) const {
    if (status != LUA_OK) tickrec_fail(lua_tostring(lua, -1));
  }

  lua_State* lua = luaL_newstate();
};
TICKREC_DESCRIBE(Script, lua);

}  // namespace brawl
