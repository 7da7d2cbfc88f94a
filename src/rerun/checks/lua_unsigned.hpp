#pragma once

#include <cstdint>
#include <lua.hpp>

// Lua's integers end at 2^63, and its floats would round a hash or a mask. So a uint64_t from there
// on is an object that compares, calculates and prints as the number that it is.
namespace tickrec::rerun {

void open_unsigned_library(lua_State* lua);
void push_unsigned(lua_State* lua, uint64_t value);

}  // namespace tickrec::rerun
