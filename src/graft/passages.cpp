#include "graft/passages.hpp"

#include <array>
#include <set>

namespace tickrec::graft {
namespace {

using Flow = Instruction::Flow;

bool never_returns(std::string_view function) {
  constexpr std::array kParts{"_Unwind_Resume", "__cxa_throw",    "__cxa_rethrow",
                              "__throw_",       "_ZSt9terminate", "__clang_call_terminate",
                              "tickrec_fail"};
  return std::ranges::any_of(
      kParts, [&](const char* part) { return function.find(part) != function.npos; });
}

// Numbers the registers that outlive a call, and the places on the stack, as they are first used.
class Renaming {
 public:
  int64_t of_register(x86_reg name) {
    constexpr std::array kKept{X86_REG_RBX,  X86_REG_EBX,  X86_REG_BX,   X86_REG_BL,   X86_REG_RBP,
                               X86_REG_EBP,  X86_REG_BP,   X86_REG_BPL,  X86_REG_R12,  X86_REG_R12D,
                               X86_REG_R12W, X86_REG_R12B, X86_REG_R13,  X86_REG_R13D, X86_REG_R13W,
                               X86_REG_R13B, X86_REG_R14,  X86_REG_R14D, X86_REG_R14W, X86_REG_R14B,
                               X86_REG_R15,  X86_REG_R15D, X86_REG_R15W, X86_REG_R15B};
    constexpr int64_t kWidths = 4;
    const int64_t index = std::ranges::find(kKept, name) - kKept.begin();
    if (index == std::ssize(kKept)) return name;
    return X86_REG_ENDING + registers_.emplace(index / kWidths, registers_.size()).first->second;
  }

  std::array<int64_t, 6> of(const cs_x86_op& operand, const Instruction& instruction,
                            bool has_frame_pointer) {
    if (operand.type == X86_OP_REG) return {operand.type, operand.size, of_register(operand.reg)};
    if (operand.type != X86_OP_MEM)
      return {operand.type, 0, instruction.flow == Flow::kNext ? operand.imm : 0};
    const x86_op_mem& memory = operand.mem;
    int64_t offset = memory.base == X86_REG_RIP ? 0 : memory.disp;
    if (memory.base == X86_REG_RSP || (has_frame_pointer && memory.base == X86_REG_RBP))
      offset = slots_.emplace(offset, slots_.size()).first->second;
    return {operand.type, operand.size, of_register(memory.base), of_register(memory.index),
            memory.scale, offset};
  }

 private:
  std::map<int64_t, int64_t> registers_, slots_;
};

bool has_frame_pointer(const Build& build, const Passage& passage) {
  constexpr size_t kPrologueBytes = 12;
  const elf::Symbol* const function = build.file().symbol_at(passage.front()->address);
  return function != nullptr &&
         build.bytes(function->address, kPrologueBytes).find("\x55\x48\x89\xe5") != BytesView::npos;
}

Passage without_filling(Passage passage) {
  std::erase_if(passage, [](const Instruction* one) {
    return one->flow == Flow::kJump || one->id == X86_INS_NOP;
  });
  return passage;
}

std::span<const elf::Reference> operands_of(const Patch& patch, const Instruction& instruction) {
  if (instruction.flow == Flow::kBranch || instruction.flow == Flow::kJump) return {};
  return patch.references_in(instruction.address, instruction.end - instruction.address);
}

}  // namespace

const Instruction& Disassembly::at(uint64_t address) {
  const auto [known, is_new] = decoded_.try_emplace(address, Instruction{address, address + 1});
  Instruction& instruction = known->second;
  const cs_insn* const decoded = is_new && build_.region_of(address) == Region::kCode
                                     ? decoder_.decode(address, build_.file().from(address))
                                     : nullptr;
  if (decoded == nullptr) return instruction;
  instruction = {address,
                 address + decoded->size,
                 decoded->id,
                 Flow::kNext,
                 decoder_.target(),
                 "",
                 {decoder_.operands().begin(), decoder_.operands().end()}};
  const elf::Symbol* const function = build_.file().symbol_at(instruction.target);
  if (function != nullptr && function->address == instruction.target &&
      function->kind == elf::Symbol::Kind::kFunction &&
      function->name.find(".cold") == BytesView::npos)
    instruction.callee = function->name;

  if (decoder_.is_in(CS_GRP_CALL)) {
    instruction.flow = never_returns(instruction.callee) ? Flow::kLeave : Flow::kCall;
  } else if (decoder_.is_in(CS_GRP_RET) || decoded->id == X86_INS_UD2 ||
             decoded->id == X86_INS_INT3) {
    instruction.flow = Flow::kLeave;
  } else if (decoded->id == X86_INS_JMP) {
    const bool stays =
        instruction.callee.empty() && build_.region_of(instruction.target) == Region::kCode;
    instruction.flow = instruction.target == 0 ? Flow::kUnknown
                       : stays                 ? Flow::kJump
                                               : Flow::kLeave;
  } else if (decoder_.is_in(CS_GRP_JUMP)) {
    instruction.flow = Flow::kBranch;
  }
  return instruction;
}

Passage Disassembly::between(uint64_t address, uint64_t end) {
  Passage passage;
  for (; address < end && !build_.file().from(address).empty(); address = passage.back()->end)
    passage.push_back(&at(address));
  return passage;
}

Passage Disassembly::from(uint64_t address, const std::function<bool(const Instruction&)>& takes) {
  Passage passage;
  std::set<uint64_t> seen;
  for (std::vector<uint64_t> next{address}; !next.empty();) {
    const Instruction& instruction = at(next.back());
    next.pop_back();
    if (!seen.insert(instruction.address).second || !takes(instruction)) continue;
    passage.push_back(&instruction);
    if (instruction.flow == Flow::kBranch || instruction.flow == Flow::kJump)
      next.push_back(instruction.target);
    // A function may end in a call that does not return.
    if (instruction.flow <= Flow::kBranch &&
        build_.file().symbol_at(instruction.end) == build_.file().symbol_at(instruction.address))
      next.push_back(instruction.end);
  }
  return passage;
}

bool uses_nothing_changed(const Placement& placement, const Changes& changes,
                          const Passage& patched) {
  return std::ranges::none_of(patched, [&](const Instruction* instruction) {
    if (instruction->flow == Flow::kUnknown) {  // It may go on anywhere in its function.
      const std::optional<PieceId> function = placement.patch().piece_at(instruction->address);
      return !function || changes.affect(*function);
    }
    return std::ranges::any_of(
        operands_of(placement.patch(), *instruction),
        [&](const elf::Reference& operand) { return changes.affect(operand.target); });
  });
}

bool are_same(const Placement& placement, const Passage& recorded, const Passage& patched) {
  if (recorded.empty() || patched.empty()) return false;
  const bool had_frame = has_frame_pointer(placement.recorded(), recorded);
  const bool has_frame = has_frame_pointer(placement.patch(), patched);
  Renaming before, after;
  return std::ranges::equal(
      without_filling(recorded), without_filling(patched),
      [&](const Instruction* old, const Instruction* now) {
        return old->id == now->id &&
               std::ranges::equal(old->operands, now->operands,
                                  [&](const cs_x86_op& one, const cs_x86_op& other) {
                                    return before.of(one, *old, had_frame) ==
                                           after.of(other, *now, has_frame);
                                  }) &&
               std::ranges::all_of(
                   operands_of(placement.patch(), *now), [&](const elf::Reference& operand) {
                     return placement.leads_alike(operand, old->end - (now->end - operand.place));
                   });
      });
}

}  // namespace tickrec::graft
