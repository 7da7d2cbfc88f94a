#pragma once

#include <lua.hpp>

// Lua asks no metamethod whether an object equals a number or a text, and just says no. A check
// would then pass in silence, for an enum, a large id or a pointer to a number. `<` does ask, and
// binds as
// `==` does. So `a == b` is compiled as `a > MARK < b`: the first half notes `a` and gives a
// boolean, and the second is a boolean's to answer.
namespace tickrec::rerun {

constexpr const char* kEqualsMark = "tickrec_equals";
constexpr const char* kDiffersMark = "tickrec_differs";

// `are_equal` is given the two operands if neither is nil, and they are of two types or are
// userdata, or are such as lua_widths.hpp or lua_callbacks.hpp speaks of.
void open_equality(lua_State* lua, lua_CFunction are_equal);

}  // namespace tickrec::rerun
