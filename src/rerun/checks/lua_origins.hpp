#pragma once

#include <lua.hpp>

#include "state/types/value.hpp"

// Lua gives nil for a field of any text, and finds values of two types unequal. That is what a
// game's script means, but not its C++, where an enum is a number and an unknown struct has fields.
// A plain value does not say where it was read, so this goes by what the check has read.
namespace tickrec::rerun {

// Makes it an error to index a text, unless that is a script's own.
void open_texts(lua_State* lua);
// Forgets the last step's texts.
void forget_texts(lua_State* lua);
// To be called for each scalar that is read from the world, once it is on top of the stack.
void note_origin(lua_State* lua, const types::Value& value);
// Whether that is the text as which this step has read a `void*` or its like.
bool is_pointer_to_unknown(lua_State* lua, int index);
bool is_char_pointer(lua_State* lua, int index);
// Whether this step has read that text from the world, and it has a "::".
bool is_games_scoped_text(lua_State* lua, int index);
// For two plain values that Lua finds unequal. Throws kInvalid if the game might find them equal.
void refuse_other_spelling(lua_State* lua, int one, int other);

}  // namespace tickrec::rerun
