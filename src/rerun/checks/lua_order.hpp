#pragma once

#include <lua.hpp>

// Lua orders two texts by the alphabet and asks no metamethod, though they may be an enum's names.
// So `a < b` is compiled as `a | LEFT < RIGHT | b`. No operator binds less tightly than `|` but for
// the comparisons, and each mark looks at its operand and gives it back.
namespace tickrec::rerun {

constexpr const char* kLeftMark = "tickrec_left";
constexpr const char* kRightMark = "tickrec_right";

void open_order(lua_State* lua);

}  // namespace tickrec::rerun
