#pragma once

#include <functional>

#include "game/elf/file.hpp"

namespace tickrec::elf {

// An x86-64 memory operand of the form [rip + offset].
struct Operand {
  BytesView offset;  // Its four bytes, in the segment.
  uint64_t target;
  bool is_lea;  // The instruction takes the address, and reads nothing.
};

// The code is not disassembled, so this also visits other bytes that look like one. Those have no
// real chance of leading exactly to a function or a global.
void for_each_possible_operand(const Segment& code, const std::function<void(Operand)>& visit);

}  // namespace tickrec::elf
