#include "rerun/checks/lua_step.hpp"

#include "game/loader/game.hpp"
#include "rerun/checks/lua_plumbing.hpp"
#include "rerun/checks/lua_unsigned.hpp"
#include "rerun/checks/lua_values.hpp"

namespace tickrec::rerun {
namespace {

void set_field(lua_State* lua, const char* name, uint64_t value) {
  push_unsigned(lua, value);
  lua_setfield(lua, -2, name);
}

// Sets a field to a list of actions or messages.
template <typename Item>
void set_list(lua_State* lua, const char* name, const std::vector<Item>& items) {
  lua_createtable(lua, static_cast<int>(items.size()), 0);
  lua_Integer index = 0;
  for (const Item& item : items) {
    lua_createtable(lua, 0, 4);
    set_field(lua, "client", item.client);
    if constexpr (std::is_same_v<Item, Action>) {
      set_field(lua, "kind", item.kind);
      set_field(lua, "sequence", item.sequence);
    }
    lua_pushlstring(lua, item.data.data(), item.data.size());
    lua_setfield(lua, -2, "data");
    lua_rawseti(lua, -2, ++index);
  }
  lua_setfield(lua, -2, name);
}

// Makes the step that is the first argument a plain table. The upvalue is its packed messages.
void unpack_into_step(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  size_t size = 0;
  const char* const packed = lua_tolstring(lua, lua_upvalueindex(1), &size);
  lua_pushvalue(lua, 1);
  lua_pushnil(lua);
  lua_setmetatable(lua, -2);
  set_list(lua, "messages", game::unpack_messages({packed, size}));
  lua_pop(lua, 1);
}

bool is_messages(lua_State* lua, int key) {
  return lua_type(lua, key) == LUA_TSTRING &&
         lua_tostring(lua, key) == std::string_view("messages");
}

int index_step(lua_State* lua) {
  if (!is_messages(lua, 2)) return 0;
  unpack_into_step(lua);
  lua_rawget(lua, 1);
  return 1;
}

int next_of_table(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  lua_settop(lua, 2);
  if (lua_next(lua, 1) != 0) return 2;
  lua_pushnil(lua);
  return 1;
}

int pairs_of_step(lua_State* lua) {
  unpack_into_step(lua);
  lua_pushcfunction(lua, next_of_table);
  lua_pushvalue(lua, 1);
  return 2;
}

// If the first argument is a step whose messages wait. No other table has a `__pairs`.
void unpack_if_step(lua_State* lua) {
  if (luaL_getmetafield(lua, 1, "__pairs") == LUA_TNIL) return;
  lua_pushvalue(lua, 1);
  lua_call(lua, 1, 0);
}

int next_of_any(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  unpack_if_step(lua);
  return next_of_table(lua);
}

int rawget_of_any(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  luaL_checkany(lua, 2);
  if (is_messages(lua, 2)) unpack_if_step(lua);
  return call_original(lua);
}

}  // namespace

void open_steps(lua_State* lua) {
  lua_register(lua, "next", guarded<next_of_any>);
  replace_function(lua, LUA_GNAME, "rawget", guarded<rawget_of_any>);
}

// As tables, a step's messages may take more memory than a check has. So they wait to be read.
void push_step(lua_State* lua, const Sight& sight) {
  lua_createtable(lua, 0, 3);
  set_field(lua, "number", sight.record.step.number());
  set_list(lua, "actions", unpack_actions(sight.record.actions));
  constexpr luaL_Reg kMethods[] = {
      {"__index", guarded<index_step>}, {"__pairs", guarded<pairs_of_step>}, {}};
  lua_createtable(lua, 0, 3);
  set_field(lua, "__metatable", 0);
  const BytesView packed = sight.messages.value_or("");
  lua_pushlstring(lua, packed.data(), packed.size());
  luaL_setfuncs(lua, kMethods, 1);
  lua_setmetatable(lua, -2);
}

}  // namespace tickrec::rerun
