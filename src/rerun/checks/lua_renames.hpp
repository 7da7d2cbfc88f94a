// After renamed("Enemy::hp=health"), a check that says `hp` reads `health` in a build that has
// that.
#pragma once

#include <string>
#include <vector>

#include "state/types/rename.hpp"
#include "state/types/value.hpp"

struct lua_State;

namespace tickrec::rerun {

// Adds the function `renamed`.
void open_renames(lua_State* lua);

// What the build calls a field of `object`, or an enumerator of `type`, that the check calls
// `name`.
std::string_view name_in_build(lua_State* lua, const types::Value& object, std::string_view name);
std::string_view name_in_build(lua_State* lua, const types::Type& type, std::string_view name);
// The reverse, for an enumerator.
std::string_view name_in_check(lua_State* lua, const types::Type& type, std::string_view name);

// A check's source, with such a call at its end for each of `renames` whose old name it uses.
std::string with_renames(std::string lua, const std::vector<std::string>& renames);

}  // namespace tickrec::rerun
