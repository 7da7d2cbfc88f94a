#include "rerun/checks/lua_kept_keys.hpp"

namespace tickrec::rerun {

size_t visit_kept_keys(lua_State* lua, void (*visit)(lua_State*)) {
  lua_newtable(lua);
  const int queue = lua_gettop(lua);  // A list of what was found, which has each as a key too.
  lua_Integer count = 0;
  const auto enqueue_and_pop = [&] {
    const bool holds_more = lua_istable(lua, -1) || lua_isfunction(lua, -1);
    lua_pushvalue(lua, -1);
    if (holds_more && lua_rawget(lua, queue) == LUA_TNIL) {
      lua_pushvalue(lua, -2);
      lua_rawseti(lua, queue, ++count);
      lua_pushvalue(lua, -2);
      lua_pushboolean(lua, 1);
      lua_rawset(lua, queue);
    }
    lua_pop(lua, 2);
  };
  lua_pushglobaltable(lua);
  enqueue_and_pop();
  size_t entries = 0;
  for (lua_Integer next = 1; next <= count; ++next, lua_pop(lua, 1)) {
    if (lua_rawgeti(lua, queue, next) == LUA_TFUNCTION) {
      for (int upvalue = 1; lua_getupvalue(lua, -1, upvalue) != nullptr; ++upvalue)
        enqueue_and_pop();
      continue;
    }
    for (lua_pushnil(lua); lua_next(lua, -2) != 0; ++entries) {
      enqueue_and_pop();
      if (lua_type(lua, -1) == LUA_TUSERDATA) visit(lua);
    }
  }
  lua_pop(lua, 1);
  return entries;
}

}  // namespace tickrec::rerun
