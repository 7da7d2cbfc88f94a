#pragma once

#include <lua.hpp>

// A map or a set of the game's C++ has methods in place of `[]`, which could mean a key or a
// position.
namespace tickrec::rerun {

// Given a map and what follows it in `map:get` or `map[1]`, pushes that method. Throws kInvalid if
// it is none.
int index_map(lua_State* lua);
// To be called before each step.
void forget_maps(lua_State* lua);

}  // namespace tickrec::rerun
