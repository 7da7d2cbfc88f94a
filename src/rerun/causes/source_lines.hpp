#pragma once

#include <elfutils/libdw.h>

#include "protocol/crash_stack.hpp"
#include "rerun/causes/call_stack.hpp"
#include "rerun/source/recording.hpp"

// From a game's instructions to the lines of its source.
namespace tickrec::rerun {

// The calls in progress at an address of that unit, innermost first: those that were inlined, and
// then the function that has them. That one has no name yet, since its symbol has the fuller one.
std::vector<SourceFrame> frames_in(Dwarf_Die* unit, uint64_t address);
// Whether it is the system's or tickrec's, or part of Lua's interpreter.
bool is_library_source(const std::string& file);

// The game's own calls in the backtrace of a recording's mark. Empty if it has none, or its build
// has no debug information. Throws if the build cannot be fetched.
protocol::Stack stack_with_lines(Recording& recording);

}  // namespace tickrec::rerun
