#include "game/instrument/merges.hpp"

#include <algorithm>
#include <array>
#include <set>
#include <vector>

namespace tickrec::marks {
namespace {

using Flow = Instruction::Flow;

// What GCC puts in the name of a function that it makes of a region.
constexpr std::string_view kRegionInfix = "._omp_fn.";

bool is_locked(const Instruction& instruction) {
  constexpr char kLock = '\xf0', kWordOperand = '\x66';
  const BytesView bytes = instruction.bytes;
  return bytes[0] == kLock || (bytes[0] == kWordOperand && bytes[1] == kLock);
}

// The last bytes of cmpxchg, cmpxchg16b, xadd and the tests of a bit.
bool gives_old_value(const Instruction& instruction) {
  constexpr std::array<uint8_t, 9> kOpcodes{0xb0, 0xb1, 0xc7, 0xc0, 0xc1, 0xab, 0xb3, 0xba, 0xbb};
  return std::ranges::count(kOpcodes, instruction.opcode) > 0;
}

// By its function's direct jumps. So one in a case of a switch may be missed, and then waits.
bool lies_in_loop(const Code& code, size_t index, const elf::Symbol& function) {
  std::set<size_t> reached;
  for (std::vector<size_t> open{index}; !open.empty() && !reached.contains(index);) {
    const size_t at = open.back();
    open.pop_back();
    const auto reach = [&](uint64_t address) {
      const auto next =
          address - function.address < function.size ? code.find(address) : std::nullopt;
      if (next && reached.insert(*next).second) open.push_back(*next);
    };
    if (code[at].goes_on()) reach(code[at].end());
    if (code[at].flow == Flow::kBranch || code[at].flow == Flow::kJump) reach(code[at].target);
  }
  return reached.contains(index);
}

}  // namespace

bool needs_turn(const elf::File& library, const Code& code, size_t index) {
  const Instruction& instruction = code[index];
  // One on the stack is a fence.
  if (!is_locked(instruction) || instruction.has_operand_on_stack) return false;
  const elf::Symbol* const function = library.symbol_at(instruction.address);
  if (function == nullptr || function->name.find(kRegionInfix) == std::string_view::npos)
    return false;
  return gives_old_value(instruction) || !lies_in_loop(code, index, *function);
}

}  // namespace tickrec::marks
