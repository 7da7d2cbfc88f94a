#pragma once

#include <functional>
#include <string_view>

#include "game/elf/file.hpp"

namespace tickrec::doctor {

struct Instruction {
  uint64_t address = 0;
  std::string_view mnemonic;  // It lasts for the visit.
  // Where it calls or jumps to, or what its operand of the form [rip + offset] refers to. Else 0.
  uint64_t target = 0;
};

// In order of address. It leaves out those that it does not know, such as some of AVX-512, and the
// few after each. It starts afresh at each symbol, so data among the code hides no function.
void for_each_instruction(const elf::File& library,
                          const std::function<void(const Instruction&)>& visit);

}  // namespace tickrec::doctor
