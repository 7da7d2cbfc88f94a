#pragma once

#include <lua.hpp>

#include "rerun/inspection.hpp"

namespace tickrec::rerun {

// Pushes a check's `step`.
void push_step(lua_State* lua, const Sight& sight);

}  // namespace tickrec::rerun
