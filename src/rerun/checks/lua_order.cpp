#include "rerun/checks/lua_order.hpp"

#include <initializer_list>

#include "rerun/checks/lua_names.hpp"
#include "rerun/checks/lua_plumbing.hpp"
#include "rerun/checks/lua_values.hpp"

namespace tickrec::rerun {
namespace {

// Of left operands, since the right one may compare things too.
constexpr int kNoted = lua_upvalueindex(1);

// Given the left operand and its mark.
int note_left(lua_State* lua) {
  lua_pushvalue(lua, 1);
  lua_rawseti(lua, kNoted, move_top(lua, kNoted, 1) + 1);
  lua_settop(lua, 1);
  return 1;
}

// Given the other mark and the right operand.
int look_at_both(lua_State* lua) {
  lua_rawgeti(lua, kNoted, move_top(lua, kNoted, -1));
  refuse_order_of_names(lua, 3, 2);
  lua_settop(lua, 2);
  return 1;
}

}  // namespace

void open_order(lua_State* lua) {
  lua_newtable(lua);
  for (const auto& [name, look] :
       {luaL_Reg{kLeftMark, note_left}, {kRightMark, guarded<look_at_both>}}) {
    lua_newtable(lua);
    lua_newtable(lua);
    lua_pushvalue(lua, -3);
    lua_pushcclosure(lua, look, 1);
    lua_setfield(lua, -2, "__bor");
    lua_setmetatable(lua, -2);
    lua_setglobal(lua, name);
  }
  lua_pop(lua, 1);
}

}  // namespace tickrec::rerun
