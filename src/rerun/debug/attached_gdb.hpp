#pragma once

#include <string>
#include <vector>

#include "base/process.hpp"
#include "rerun/replay/replay.hpp"

namespace tickrec::rerun {

// A script for gdb that defines `fibres` and `fibre`, for a server's threads.
std::string thread_commands();

// Opens gdb on the replay's game, stopped as it enters the next step, and goes on giving it the
// recorded steps for as long as gdb lets it run. The replay is debuggable and has been told to
// wait. `commands` are run in gdb once it has stopped there. Returns when gdb ends.
ProcessEnd attach_gdb(Replay& replay, const std::vector<std::string>& commands);

}  // namespace tickrec::rerun
