#pragma once

#include <lua.hpp>

#include "state/scripts/function.hpp"

namespace tickrec::rerun {

// Makes it an error to read a global that has no value, and that `check` nowhere assigns to. It
// would be nil, which differs from everything.
void refuse_unknown_globals(lua_State* lua, const scripts::Function& check);

}  // namespace tickrec::rerun
