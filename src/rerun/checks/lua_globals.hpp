#pragma once

#include <lua.hpp>

#include "state/scripts/function.hpp"

namespace tickrec::rerun {

// Makes it an error to read a global that has no value, and that `check` nowhere assigns to. It
// would be nil, which differs from everything. Nothing is refused if its source can set globals
// whose names it does not show.
void refuse_unknown_globals(lua_State* lua, const scripts::Function& check,
                            std::string_view source);

}  // namespace tickrec::rerun
