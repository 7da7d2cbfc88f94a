// Parts of functions, which may be unchanged though the patch changes the rest.
#pragma once

#include <functional>
#include <unordered_map>

#include "graft/changes.hpp"
#include "state/types/decoder.hpp"

namespace tickrec::graft {

// The same for each width of a general register.
x86_reg widest_name(x86_reg name);

struct Instruction {
  enum class Flow : uint8_t {
    kNext,
    kCall,
    kBranch,
    kJump,     // Within its function.
    kLeave,    // A return, a trap, a tail call, or a call that does not return.
    kUnknown,  // A jump through a pointer, or bytes that do not decode.
  };

  uint64_t address = 0;
  uint64_t end = 0;
  unsigned id = X86_INS_INVALID;
  Flow flow = Flow::kUnknown;
  uint64_t target = 0;      // As types::Decoder has it.
  std::string_view callee;  // Of a direct call.
  std::vector<cs_x86_op> operands;
  // The fixed address that its memory operand seems to have. Only between() finds one that comes
  // by a register.
  uint64_t variable = 0;

  bool writes_first_operand() const;
  std::span<const cs_x86_op> read_operands() const;
  // Of those that its operands name, each by its widest name.
  std::vector<x86_reg> inputs() const;
  x86_reg result() const;
};

// Instructions in the order in which their flow reaches them, which is the same however a compiler
// lays their blocks out.
using Passage = std::vector<const Instruction*>;

// A build's instructions, decoded as they are asked for.
class Disassembly {
 public:
  explicit Disassembly(const Build& build) : build_(build) {}

  const Instruction& at(uint64_t address);
  Passage between(uint64_t address, uint64_t end);
  // All that `address` leads to, without calls, and as far as `takes` holds.
  Passage from(uint64_t address, const std::function<bool(const Instruction&)>& takes);

 private:
  const Build& build_;
  types::Decoder decoder_;
  std::unordered_map<uint64_t, Instruction> decoded_;
};

// What it calls, reads or takes the address of.
std::span<const elf::Reference> operands_of(const Patch& patch, const Instruction& instruction);
// Whether nothing that it calls or reads is changed.
bool uses_nothing_changed(const Placement& placement, const Changes& changes,
                          const Passage& patched);

}  // namespace tickrec::graft
