#pragma once

#include <lua.hpp>

#include "rerun/replay/inspection.hpp"

namespace tickrec::rerun {

// Lets `next` and `rawget` see all of a step.
void open_steps(lua_State* lua);
// Pushes a check's `step`.
void push_step(lua_State* lua, const Sight& sight);

}  // namespace tickrec::rerun
