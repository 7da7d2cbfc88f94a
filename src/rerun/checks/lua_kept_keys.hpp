#pragma once

#include <cstddef>
#include <lua.hpp>

namespace tickrec::rerun {

// Calls `visit` with each userdata on top of the stack that is a key of a table which the globals
// lead to, by way of tables and upvalues. Returns how many entries it has looked at.
size_t visit_kept_keys(lua_State* lua, void (*visit)(lua_State*));

}  // namespace tickrec::rerun
