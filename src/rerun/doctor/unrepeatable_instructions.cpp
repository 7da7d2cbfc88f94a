#include "rerun/doctor/unrepeatable_instructions.hpp"

#include <algorithm>
#include <array>
#include <set>

#include "base/error.hpp"
#include "game/runtime/instructions.hpp"
#include "rerun/doctor/call_graph.hpp"
#include "rerun/doctor/disassembly.hpp"

namespace tickrec::doctor {

std::vector<std::string> unrepeatable_instructions(const elf::File& library) {
  constexpr std::array<std::string_view, 6> kMnemonics{"rdtsc",  "rdtscp", "rdpmc",
                                                       "rdrand", "rdseed", "syscall"};
  std::set<std::string> found;
  for_each_instruction(library, [&](const Instruction& instruction) {
    if (std::ranges::count(kMnemonics, instruction.mnemonic) == 0) return;
    const elf::Symbol* const function = library.symbol_at(instruction.address);
    if (function != nullptr && function->name == ingame::kStubsSymbol) return;  // It is recorded.
    const std::string place = function != nullptr
                                  ? source_name(*function)
                                  : fmt::format("the code at {:#x}", instruction.address);
    found.insert(fmt::format("{} has the instruction {}", place, instruction.mnemonic));
  });
  return {found.begin(), found.end()};
}

}  // namespace tickrec::doctor
