#pragma once

#include <lua.hpp>
#include <string>
#include <string_view>

#include "state/types/type.hpp"

// A check may rightly compare an enum with a text that is none of its names, such as one that only
// the patch has. So a text is refused only if it is a slip for the very name that it meets, the
// check does nothing else with it, and neither of the two is anything else to the check or the
// game.
namespace tickrec::rerun {

// To be called once, before the check runs.
void note_written_texts(lua_State* lua, std::string_view source);
// For each enum, and each text that is no enum's name, that the check reads from the world.
void note_enums_names(lua_State* lua, const types::Type& type);
void note_worlds_text(lua_State* lua, const std::string& text);
// For two different values on the stack. Throws kInvalid if one is such a slip for the other.
void refuse_misspelt_name(lua_State* lua, int one, int other);

}  // namespace tickrec::rerun
