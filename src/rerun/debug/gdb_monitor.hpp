#pragma once

#include "base/json.hpp"
#include "rerun/debug/reversible_run.hpp"

namespace tickrec::rerun {

// Answers what gdb_commands.py asks through gdb's `monitor`: "where", "goto STEP" or "value PATH".
// If it cannot, the answer has an "error".
Json answer_monitor(ReversibleRun& run, std::string_view request);

}  // namespace tickrec::rerun
