#pragma once

#include <string>

#include "uplink/history.hpp"

namespace tickrec::uplink {

// Adds the game's function names to a room's backtrace, whose signal handler sees only exported
// ones. They come from the recorded build, since its file may have been rebuilt. A line that has no
// "[0xADDRESS] " at its end is left as it is, and so is all of it if the build cannot be read.
std::string with_function_names(std::string backtrace, const History& history,
                                const BuildId& build);

}  // namespace tickrec::uplink
