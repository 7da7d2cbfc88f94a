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

bool only_compares(const Instruction& instruction) {
  constexpr std::array kIds{X86_INS_CMP,    X86_INS_TEST,    X86_INS_PUSH,   X86_INS_COMISS,
                            X86_INS_COMISD, X86_INS_UCOMISS, X86_INS_UCOMISD};
  return std::ranges::count(kIds, instruction.id) > 0;
}

// Whether its first operand's old value makes no difference.
bool only_loads(const Instruction& instruction) {
  constexpr std::array kIds{X86_INS_MOV,    X86_INS_MOVABS, X86_INS_LEA,    X86_INS_MOVZX,
                            X86_INS_MOVSX,  X86_INS_MOVSXD, X86_INS_MOVAPS, X86_INS_MOVAPD,
                            X86_INS_MOVUPS, X86_INS_MOVDQA, X86_INS_MOVDQU, X86_INS_MOVSS,
                            X86_INS_MOVD,   X86_INS_MOVQ};
  const auto& operands = instruction.operands;
  return std::ranges::count(kIds, instruction.id) > 0 ||
         (instruction.id == X86_INS_XOR && operands.back().type == X86_OP_REG &&
          operands.front().reg == operands.back().reg);
}

}  // namespace

x86_reg widest_name(x86_reg name) {
  constexpr std::array<std::array<x86_reg, 4>, 7> kOlder{
      {{X86_REG_RAX, X86_REG_EAX, X86_REG_AX, X86_REG_AL},
       {X86_REG_RBX, X86_REG_EBX, X86_REG_BX, X86_REG_BL},
       {X86_REG_RCX, X86_REG_ECX, X86_REG_CX, X86_REG_CL},
       {X86_REG_RDX, X86_REG_EDX, X86_REG_DX, X86_REG_DL},
       {X86_REG_RSI, X86_REG_ESI, X86_REG_SI, X86_REG_SIL},
       {X86_REG_RDI, X86_REG_EDI, X86_REG_DI, X86_REG_DIL},
       {X86_REG_RBP, X86_REG_EBP, X86_REG_BP, X86_REG_BPL}}};
  for (const auto& widths : kOlder) {
    if (std::ranges::count(widths, name) > 0) return widths.front();
  }
  for (const x86_reg first : {X86_REG_R8B, X86_REG_R8W, X86_REG_R8D}) {
    if (name >= first && name - first <= X86_REG_R15 - X86_REG_R8)
      return static_cast<x86_reg>(X86_REG_R8 + (name - first));
  }
  return name;
}

std::span<const elf::Reference> operands_of(const Patch& patch, const Instruction& instruction) {
  if (instruction.flow == Flow::kBranch || instruction.flow == Flow::kJump) return {};
  return patch.references_in(instruction.address, instruction.end - instruction.address);
}

std::span<const cs_x86_op> Instruction::read_operands() const {
  if (result() == X86_REG_INVALID || !only_loads(*this)) return operands;
  return std::span(operands).subspan(id == X86_INS_XOR ? operands.size() : 1);
}

bool Instruction::writes_first_operand() const {
  return flow == Flow::kNext && !operands.empty() && !only_compares(*this);
}

std::vector<x86_reg> Instruction::inputs() const {
  std::vector<x86_reg> names;
  for (const cs_x86_op& operand : read_operands()) {
    if (operand.type == X86_OP_REG) names.push_back(widest_name(operand.reg));
    if (operand.type == X86_OP_MEM)
      names.insert(names.end(), {operand.mem.base, operand.mem.index});
  }
  return names;
}

x86_reg Instruction::result() const {
  return writes_first_operand() && operands.front().type == X86_OP_REG
             ? widest_name(operands.front().reg)
             : X86_REG_INVALID;
}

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
  std::map<x86_reg, uint64_t> addresses;  // That registers were last given.
  for (; address < end && !build_.file().from(address).empty(); address = passage.back()->end) {
    passage.push_back(&at(address));
    Instruction& instruction = decoded_.at(address);
    for (const cs_x86_op& operand : instruction.operands) {
      if (operand.type != X86_OP_MEM || operand.mem.index != X86_REG_INVALID) continue;
      instruction.variable = operand.mem.base == X86_REG_RIP
                                 ? instruction.target
                                 : addresses[operand.mem.base] + operand.mem.disp;
    }
    // What follows a return is reached from before the registers were restored.
    if (instruction.result() != X86_REG_INVALID && instruction.id != X86_INS_POP)
      addresses[instruction.result()] = instruction.id == X86_INS_LEA ? instruction.target : 0;
  }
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

}  // namespace tickrec::graft
