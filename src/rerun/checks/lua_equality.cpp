#include "rerun/checks/lua_equality.hpp"

#include <initializer_list>

#include "rerun/checks/lua_callbacks.hpp"
#include "rerun/checks/lua_plumbing.hpp"
#include "rerun/checks/lua_widths.hpp"

namespace tickrec::rerun {
namespace {

// Both halves have a stack of what has been noted, since the right operand may compare things too.
constexpr int kNoted = lua_upvalueindex(1);

// Given the mark and the left operand. What it returns says whether they are to be equal.
template <bool IsEquals>
int note_left(lua_State* lua) {
  lua_rawseti(lua, kNoted, move_top(lua, kNoted, 1) + 1);
  lua_pushboolean(lua, static_cast<int>(IsEquals));
  return 1;
}

// Given that, and the right operand.
int compare_with_left(lua_State* lua) {
  const lua_Integer top = move_top(lua, kNoted, -1);
  if (top <= 0 || !lua_isboolean(lua, 1))
    return luaL_error(lua, "attempt to compare a boolean by its size");
  lua_rawgeti(lua, kNoted, top);
  lua_insert(lua, 2);
  bool is_equal = lua_rawequal(lua, 2, 3) != 0;
  if (!is_equal && !lua_isnil(lua, 2) && !lua_isnil(lua, 3) &&
      (lua_type(lua, 2) != lua_type(lua, 3) || lua_type(lua, 2) == LUA_TUSERDATA ||
       are_one_in_32_bits(lua, 2, 3) || are_callback_and_name(lua, 2, 3))) {
    lua_pushvalue(lua, lua_upvalueindex(2));
    lua_insert(lua, 2);
    lua_call(lua, 2, 1);
    is_equal = lua_toboolean(lua, -1) != 0;
  }
  lua_pushboolean(lua, static_cast<int>(is_equal == (lua_toboolean(lua, 1) != 0)));
  return 1;
}

// Gives the value on top a metatable with that `<`.
void set_less_than(lua_State* lua, int noted, lua_CFunction less_than, lua_CFunction are_equal) {
  lua_newtable(lua);
  lua_pushvalue(lua, noted);
  lua_pushcfunction(lua, are_equal);
  lua_pushcclosure(lua, less_than, 2);
  lua_setfield(lua, -2, "__lt");
  lua_pushboolean(lua, 0);
  lua_setfield(lua, -2, "__metatable");
  lua_setmetatable(lua, -2);
}

}  // namespace

void open_equality(lua_State* lua, lua_CFunction are_equal) {
  lua_newtable(lua);
  const int noted = lua_gettop(lua);
  for (const auto& [name, note] :
       {luaL_Reg{kEqualsMark, note_left<true>}, {kDiffersMark, note_left<false>}}) {
    lua_newtable(lua);
    set_less_than(lua, noted, note, are_equal);
    lua_setglobal(lua, name);
  }
  lua_pushboolean(lua, 1);
  set_less_than(lua, noted, compare_with_left, are_equal);
  lua_pop(lua, 2);
}

}  // namespace tickrec::rerun
