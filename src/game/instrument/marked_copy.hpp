#pragma once

#include <vector>

#include "game/instrument/detour_plan.hpp"
#include "game/loader/code_map.hpp"

namespace tickrec::marks {

// A copy of a library's code, with a mark before each store. It makes no call itself, but jumps to
// the call in the original, so the stack only ever has the original's addresses.
struct MarkedCopy {
  MarkedCopy(const Code& code, const Entries& entries, const DetourPlan& plan, uint64_t at);

  // Where an instruction's copy starts, with its mark.
  uint64_t place_of(size_t index) const { return address + instructions[index].copy_offset; }

  uint64_t address;
  Bytes bytes;
  std::vector<game::MappedInstruction> instructions;
};

}  // namespace tickrec::marks
