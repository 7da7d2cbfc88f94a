#pragma once

#include <lua.hpp>
#include <string_view>

#include "state/types/value.hpp"

// C takes -1 and 0xffffffff for equal if one is of 32 bits, and Lua's integers have no width. So a
// check may not compare such a pair if either can be a 32-bit number that it has read.
namespace tickrec::rerun {

void open_widths(lua_State* lua, std::string_view source);
// For each scalar that the check reads, which is on top of the stack.
void note_width(lua_State* lua, const types::Type& type);
// Whether they are a negative integer and what a uint32_t makes of that, and may be of 32 bits.
bool are_one_in_32_bits(lua_State* lua, int one, int other);

}  // namespace tickrec::rerun
