// The table by which a game tells from where it has run an instruction such as rdtsc
// (src/game/runtime/call_paths.hpp).
#pragma once

#include <vector>

#include "game/instrument/instructions.hpp"

namespace tickrec::marks {

struct CallSite {
  uint64_t instruction;  // As it was linked: a call, or what a stub records.
  uint64_t return_address;
  int32_t pushed_bytes = 0;  // By a stub.
};

// The calls of functions that have such an instruction, those of their callers, and so on.
std::vector<CallSite> calls_towards_results(const elf::File& library, const Code& code);

uint64_t bytes_of_places(uint64_t count);
// With its header.
Bytes table_of_places(const elf::File& library, const Code& code, std::vector<CallSite> calls,
                      uint64_t unrecorded);

}  // namespace tickrec::marks
