#pragma once

#include <span>

#include "rerun/causes/call_stack.hpp"

namespace tickrec::rerun {

// The calls of the coroutine that Lua 5.4 runs in a stopped player, innermost first. `registers`
// are the interpreter's, and `is_storing` says that it has itself just assigned to something.
// If they do not lead to the coroutine, there is one frame, with no line.
std::vector<SourceFrame> lua_stack(pid_t player, std::span<const uint64_t> registers,
                                   bool is_storing);

}  // namespace tickrec::rerun
