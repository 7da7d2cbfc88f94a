#include "graft/outline.hpp"

#include <xxhash.h>

#include <set>

namespace tickrec::graft {
namespace {

using Flow = Instruction::Flow;

uint64_t digest_of(std::initializer_list<uint64_t> terms) {
  return XXH3_64bits(terms.begin(), terms.size() * sizeof(uint64_t));
}

bool has_frame_pointer(const Build& build, const Passage& passage) {
  constexpr size_t kPrologueBytes = 12;
  const elf::Symbol* const function = build.file().symbol_at(passage.front()->address);
  return function != nullptr &&
         build.bytes(function->address, kPrologueBytes).find("\x55\x48\x89\xe5") != BytesView::npos;
}

// Gives each instruction a digest of what it does, and of how each of its operands was made.
class Outline {
 public:
  struct Line {
    size_t block;
    uint64_t digest;
    const Instruction* instruction;
  };

  // With `names_inputs`, a value from before the passage is known by its register.
  Outline(const Build& build, const Passage& passage, bool names_inputs)
      : build_(build),
        names_inputs_(names_inputs),
        has_frame_pointer_(has_frame_pointer(build, passage)) {
    for (const Instruction* instruction : passage) note_stack_address(*instruction);
    for (const Instruction* instruction : passage) {
      if (instruction->flow != Flow::kJump && instruction->id != X86_INS_NOP && !copy(*instruction))
        add(*instruction);
    }
    std::ranges::stable_sort(lines_, {},
                             [](const Line& line) { return std::pair(line.block, line.digest); });
  }

  const std::vector<Line>& lines() const { return lines_; }
  size_t input_count() const { return inputs_.size(); }

 private:
  // A register, or a place on the stack that serves as one. It starts with this as its value.
  using Holder = uint64_t;
  static constexpr Holder kHolderLimit = 1ULL << 32;

  bool is_on_stack(const x86_op_mem& place) const {
    return place.base == X86_REG_RSP || (has_frame_pointer_ && place.base == X86_REG_RBP);
  }

  void note_stack_address(const Instruction& instruction) {
    if (instruction.operands.empty()) return;
    const cs_x86_op& source = instruction.operands.back();
    if (instruction.id == X86_INS_LEA && is_on_stack(source.mem))
      lowest_object_ = std::min(lowest_object_.value_or(INT64_MAX), source.mem.disp);
    if (source.type == X86_OP_REG && source.reg == X86_REG_RSP) lowest_object_ = 0;
  }

  // A compiler spills registers to below the objects whose addresses it takes.
  std::optional<Holder> holder_of(const cs_x86_op& operand) const {
    if (operand.type == X86_OP_REG) return widest_name(operand.reg);
    if (operand.type == X86_OP_MEM && operand.mem.base == X86_REG_RSP &&
        operand.mem.index == X86_REG_INVALID && operand.mem.disp >= 0 &&
        operand.mem.disp < lowest_object_.value_or(0))
      return X86_REG_ENDING + operand.mem.disp;
    return std::nullopt;
  }

  uint64_t held_by(Holder holder) { return values_.try_emplace(holder, holder).first->second; }

  uint64_t use(Holder holder) {
    const uint64_t value = held_by(holder);
    if (value >= kHolderLimit || value == X86_REG_INVALID) return value;
    if (value == X86_REG_RSP) return digest_of({value});
    inputs_.insert(value);
    return names_inputs_ ? value : 1;
  }

  void set(Holder holder, uint64_t value) {
    values_[holder] = value;
    if (value != holder) written_.insert(holder);  // Or it is only restored.
  }

  bool copy(const Instruction& instruction) {
    if (instruction.id != X86_INS_MOV) return false;
    const auto to = holder_of(instruction.operands.front()),
               from = holder_of(instruction.operands.back());
    if (to && from) set(*to, held_by(*from));
    return to && from;
  }

  // Enough to pair two builds' instructions. Whether it really is the same is seen afterwards.
  uint64_t digest_of_target(const Instruction& instruction, uint64_t read_bytes) const {
    if (const elf::Symbol* const symbol = build_.file().symbol_at(instruction.target)) {
      return digest_of(
          {std::hash<std::string>()(stem_of(symbol->name)), instruction.target - symbol->address});
    }
    if (build_.region_of(instruction.target) != Region::kConstants) return 0;
    const BytesView bytes = build_.file().from(instruction.target);
    return std::hash<BytesView>()(
        bytes.substr(0, instruction.id == X86_INS_LEA ? bytes.find('\0') : read_bytes));
  }

  uint64_t digest_of_operand(const cs_x86_op& operand, const Instruction& instruction) {
    if (operand.type == X86_OP_IMM) return instruction.flow == Flow::kNext ? operand.imm : 0;
    if (const std::optional<Holder> holder = holder_of(operand))
      return digest_of({operand.size, use(*holder)});
    const x86_op_mem& place = operand.mem;
    if (place.base == X86_REG_RIP)
      return digest_of({operand.size, digest_of_target(instruction, operand.size)});
    int64_t offset = place.disp;
    if (is_on_stack(place))
      offset = lowest_object_ ? offset - *lowest_object_
                              : slots_.emplace(offset, slots_.size()).first->second;
    return digest_of({operand.size, is_on_stack(place) ? 0 : use(place.base), use(place.index),
                      static_cast<uint64_t>(place.scale), static_cast<uint64_t>(offset)});
  }

  void add(const Instruction& instruction) {
    uint64_t digest = digest_of({instruction.id}), in_any_order = 0;
    for (const cs_x86_op& operand : instruction.read_operands()) {
      const uint64_t term = digest_of_operand(operand, instruction);
      digest = digest_of({digest, term});
      in_any_order += term;
    }
    if (instruction.id == X86_INS_CMP) comparison_ = {lines_.size(), in_any_order};
    // For a test of equality, a compiler names the two in either order.
    if ((instruction.id == X86_INS_JE || instruction.id == X86_INS_JNE) && comparison_ &&
        comparison_->first + 1 == lines_.size())
      lines_.back().digest = comparison_->second;
    if (instruction.id == X86_INS_CALL) digest = call(digest);
    if (instruction.result() != X86_REG_INVALID) set(instruction.result(), digest);
    lines_.push_back({block_, digest, &instruction});
    if (instruction.flow != Flow::kNext) ++block_;
  }

  uint64_t call(uint64_t digest) {
    for (const x86_reg name : {X86_REG_RDI, X86_REG_RSI, X86_REG_RDX, X86_REG_RCX, X86_REG_R8,
                               X86_REG_R9, X86_REG_XMM0, X86_REG_XMM1, X86_REG_XMM2, X86_REG_XMM3,
                               X86_REG_XMM4, X86_REG_XMM5, X86_REG_XMM6, X86_REG_XMM7})
      digest = digest_of({digest, written_.contains(name) ? use(name) : 0});
    written_.clear();
    for (const x86_reg result : {X86_REG_RAX, X86_REG_RDX, X86_REG_XMM0, X86_REG_XMM1})
      values_[result] = digest_of({block_, result});
    return digest;
  }

  const Build& build_;
  const bool names_inputs_;
  const bool has_frame_pointer_;
  std::optional<int64_t> lowest_object_;  // On the stack.
  std::map<int64_t, int64_t> slots_;      // If there is none, they are numbered as they are used.
  std::vector<Line> lines_;
  size_t block_ = 0;
  std::map<Holder, uint64_t> values_;
  std::set<Holder> inputs_;
  std::set<Holder> written_;                               // Since the last call.
  std::optional<std::pair<size_t, uint64_t>> comparison_;  // The last one's line, and other digest.
};

}  // namespace

bool are_same(const Placement& placement, const Passage& recorded, const Passage& patched) {
  if (recorded.empty() || patched.empty()) return false;
  // Nothing else tells two inputs apart.
  const bool names_inputs = Outline(placement.patch(), patched, false).input_count() > 1 ||
                            Outline(placement.recorded(), recorded, false).input_count() > 1;
  const Outline before(placement.recorded(), recorded, names_inputs);
  const Outline after(placement.patch(), patched, names_inputs);
  return std::ranges::equal(
      before.lines(), after.lines(), [&](const Outline::Line& old, const Outline::Line& now) {
        const auto leads_alike = [&](const elf::Reference& operand) {
          return placement.leads_alike(
              operand, old.instruction->end - (now.instruction->end - operand.place));
        };
        return old.block == now.block && old.digest == now.digest &&
               std::ranges::all_of(operands_of(placement.patch(), *now.instruction), leads_alike);
      });
}

}  // namespace tickrec::graft
