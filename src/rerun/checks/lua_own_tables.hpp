#pragma once

#include <lua.hpp>

#include "state/types/type.hpp"

// As a key an enum is its name and a char its number, so a table that the check has keyed the other
// way would give nil where the game finds an entry. Only a metatable hears of such a miss. So
// `{...}` is compiled as `true^{...}`, and a boolean's `^` gives the table one. It is an operator
// because a call could run on into a statement that starts with `(`.
namespace tickrec::rerun {

constexpr const char* kBeforeOwnTable = " true^";

// After open_equality(), which gives booleans their metatable.
void open_own_tables(lua_State* lua);
// To be called for each number or bool that is read from the world, and each enum's name that is
// made a key, once it is on top of the stack.
void note_spellings(lua_State* lua, const types::Type& type);

}  // namespace tickrec::rerun
