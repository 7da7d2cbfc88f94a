#pragma once

#include "rerun/debug/reversible_run.hpp"

namespace tickrec::rerun {

// Is gdb's remote target on a connected socket, until gdb kills the game, detaches or goes away.
void serve_gdb(ReversibleRun& run, Fd socket);

}  // namespace tickrec::rerun
