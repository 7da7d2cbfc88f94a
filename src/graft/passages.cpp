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

// The same for each width of a general register.
x86_reg whole(x86_reg name) {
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

std::span<const cs_x86_op> read_operands(const Instruction& instruction) {
  const std::span operands(instruction.operands);
  if (instruction.result() == X86_REG_INVALID || !only_loads(instruction)) return operands;
  return operands.subspan(instruction.id == X86_INS_XOR ? operands.size() : 1);
}

// What a passage does, in terms of values and not of the registers and places on the stack that
// hold them. Each value is numbered as it first appears.
class Outline {
 public:
  struct Line {
    const Instruction* instruction;
    std::vector<int64_t> terms;
  };

  Outline(const Passage& passage, bool has_frame_pointer) : has_frame_pointer_(has_frame_pointer) {
    for (const Instruction* instruction : passage) {
      if (instruction->flow != Flow::kJump && instruction->id != X86_INS_NOP) add(*instruction);
    }
  }

  const std::vector<Line>& lines() const { return lines_; }
  // The registers whose earlier values it uses.
  const std::vector<int64_t>& inputs() const { return inputs_; }

 private:
  // One from before the passage is negative.
  int64_t held_by(x86_reg name) {
    return values_.try_emplace(whole(name), -whole(name)).first->second;
  }

  int64_t value_in(x86_reg name) {
    if (name == X86_REG_INVALID || name == X86_REG_RIP) return -name;
    const int64_t value = held_by(name);
    const auto [known, is_new] = numbers_.emplace(value, numbers_.size() + 1);
    if (is_new && value < 0 && value != -X86_REG_RSP) inputs_.push_back(value);
    return known->second;
  }

  void add(const Instruction& instruction) {
    const auto& operands = instruction.operands;
    const bool has_result = instruction.result() != X86_REG_INVALID;
    if (has_result && instruction.id == X86_INS_MOV && operands.back().type == X86_OP_REG) {
      return set(operands.front().reg, held_by(operands.back().reg));
    }
    std::vector<int64_t> terms{instruction.id};

    for (const cs_x86_op& operand : read_operands(instruction)) {
      terms.insert(terms.end(), {operand.type, operand.type == X86_OP_IMM ? 0 : operand.size});
      if (operand.type == X86_OP_REG) terms.push_back(value_in(operand.reg));
      if (operand.type == X86_OP_IMM && instruction.flow == Flow::kNext)
        terms.push_back(operand.imm);
      if (operand.type == X86_OP_MEM) add_place(operand.mem, terms);
    }
    if (instruction.id == X86_INS_CALL) add_arguments(terms);
    if (has_result) set(operands.front().reg, ++last_value_);
    if (instruction.id == X86_INS_JE || instruction.id == X86_INS_JNE) order_last_comparison();
    lines_.push_back({&instruction, std::move(terms)});
  }

  // For a test of equality, a compiler names two registers in either order.
  void order_last_comparison() {
    if (lines_.empty() || lines_.back().instruction->id != X86_INS_CMP ||
        std::ranges::count(lines_.back().instruction->operands, X86_OP_REG, &cs_x86_op::type) != 2)
      return;
    std::vector<int64_t>& terms = lines_.back().terms;
    if (terms[terms.size() / 2] > terms.back()) std::swap(terms[terms.size() / 2], terms.back());
  }

  void add_place(const x86_op_mem& place, std::vector<int64_t>& terms) {
    int64_t offset = place.base == X86_REG_RIP ? 0 : place.disp;
    if (place.base == X86_REG_RSP || (has_frame_pointer_ && place.base == X86_REG_RBP))
      offset = slots_.emplace(offset, slots_.size()).first->second;
    terms.insert(terms.end(), {value_in(place.base), value_in(place.index), place.scale, offset});
  }

  void add_arguments(std::vector<int64_t>& terms) {
    for (const x86_reg name : {X86_REG_RDI, X86_REG_RSI, X86_REG_RDX, X86_REG_RCX, X86_REG_R8,
                               X86_REG_R9, X86_REG_XMM0, X86_REG_XMM1, X86_REG_XMM2, X86_REG_XMM3,
                               X86_REG_XMM4, X86_REG_XMM5, X86_REG_XMM6, X86_REG_XMM7})
      terms.push_back(written_.contains(name) ? value_in(name) : 0);
    written_.clear();
    for (const x86_reg result : {X86_REG_RAX, X86_REG_RDX, X86_REG_XMM0})
      values_[result] = ++last_value_;
  }

  void set(x86_reg name, int64_t value) {
    values_[whole(name)] = value;
    if (value != -whole(name)) written_.insert(whole(name));  // Or it is only restored.
  }

  const bool has_frame_pointer_;
  std::vector<Line> lines_;
  std::vector<int64_t> inputs_;
  std::map<x86_reg, int64_t> values_;
  std::map<int64_t, int64_t> numbers_, slots_;
  std::set<x86_reg> written_;  // Since the last call.
  int64_t last_value_ = 0;
};

bool has_frame_pointer(const Build& build, const Passage& passage) {
  constexpr size_t kPrologueBytes = 12;
  const elf::Symbol* const function = build.file().symbol_at(passage.front()->address);
  return function != nullptr &&
         build.bytes(function->address, kPrologueBytes).find("\x55\x48\x89\xe5") != BytesView::npos;
}

std::span<const elf::Reference> operands_of(const Patch& patch, const Instruction& instruction) {
  if (instruction.flow == Flow::kBranch || instruction.flow == Flow::kJump) return {};
  return patch.references_in(instruction.address, instruction.end - instruction.address);
}

}  // namespace

bool Instruction::writes_first_operand() const {
  return flow == Flow::kNext && !operands.empty() && !only_compares(*this);
}

std::vector<x86_reg> Instruction::inputs() const {
  std::vector<x86_reg> names;
  for (const cs_x86_op& operand : read_operands(*this)) {
    if (operand.type == X86_OP_REG) names.push_back(whole(operand.reg));
    if (operand.type == X86_OP_MEM)
      names.insert(names.end(), {operand.mem.base, operand.mem.index});
  }
  return names;
}

x86_reg Instruction::result() const {
  return writes_first_operand() && operands.front().type == X86_OP_REG ? whole(operands.front().reg)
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

bool are_same(const Placement& placement, const Passage& recorded, const Passage& patched) {
  if (recorded.empty() || patched.empty()) return false;
  const Outline before(recorded, has_frame_pointer(placement.recorded(), recorded));
  const Outline after(patched, has_frame_pointer(placement.patch(), patched));
  // Nothing else tells two inputs apart.
  if (after.inputs().size() > 1 && before.inputs() != after.inputs()) return false;
  return std::ranges::equal(
      before.lines(), after.lines(), [&](const Outline::Line& old, const Outline::Line& now) {
        const auto leads_alike = [&](const elf::Reference& operand) {
          return placement.leads_alike(
              operand, old.instruction->end - (now.instruction->end - operand.place));
        };
        return old.terms == now.terms &&
               std::ranges::all_of(operands_of(placement.patch(), *now.instruction), leads_alike);
      });
}

}  // namespace tickrec::graft
