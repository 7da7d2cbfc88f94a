#include "state/compare/frame_liveness.hpp"

#include <algorithm>
#include <utility>

#include "game/runtime/instructions.hpp"
#include "state/types/frame_tables.hpp"

namespace tickrec::types {
namespace {

constexpr int64_t kWordBytes = 8;
constexpr uint8_t kWholeWord = 0xff;
constexpr int64_t kLargestFrame = int64_t{1} << 32;

constexpr int64_t word_of_register(size_t number) {
  return -2 * kLargestFrame + kWordBytes * static_cast<int64_t>(number);
}

// By DWARF's numbers: all of each, and its low 4, 2 and 1 bytes.
#define NUMBERED(n) {X86_REG_R##n, X86_REG_R##n##D, X86_REG_R##n##W, X86_REG_R##n##B}
#define NAMED(x, low) {X86_REG_R##x, X86_REG_E##x, X86_REG_##x, X86_REG_##low}
constexpr std::array<std::array<x86_reg, 4>, 16> kRegisters{
    {NAMED(AX, AL), NAMED(DX, DL), NAMED(CX, CL), NAMED(BX, BL), NAMED(SI, SIL), NAMED(DI, DIL),
     NAMED(BP, BPL), NAMED(SP, SPL), NUMBERED(8), NUMBERED(9), NUMBERED(10), NUMBERED(11),
     NUMBERED(12), NUMBERED(13), NUMBERED(14), NUMBERED(15)}};
constexpr std::array kHighBytes{X86_REG_AH, X86_REG_DH, X86_REG_CH, X86_REG_BH};
constexpr std::array kArguments{5, 4, 1, 2, 8, 9};
constexpr std::array kLostInCalls{0, 1, 2, 4, 5, 8, 9, 10, 11};

// Capstone does not always know which operands are read, so all are, but for the first of these.
constexpr std::array kReplacers{
    X86_INS_MOV,    X86_INS_MOVABS, X86_INS_MOVZX,  X86_INS_MOVSX,  X86_INS_MOVSXD, X86_INS_LEA,
    X86_INS_POP,    X86_INS_MOVD,   X86_INS_MOVQ,   X86_INS_MOVSS,  X86_INS_MOVSD,  X86_INS_MOVAPS,
    X86_INS_MOVUPS, X86_INS_MOVAPD, X86_INS_MOVUPD, X86_INS_MOVDQA, X86_INS_MOVDQU};

}  // namespace

class FrameLiveness::StepReader {
 public:
  StepReader(const Program& program, Decoder& decoder, uint64_t address)
      : file_(program.file()),
        decoder_(decoder),
        address_(address),
        function_(file_.symbol_at(address)),
        rule_(program.types().frames()->rule_at(address)) {}

  bool jumps_by_table() const { return jumps_by_table_; }
  uint64_t function() const { return function_->address; }

  Step read_cases() {
    add_cases();
    return step_;
  }

  Step read() {
    const cs_insn* const instruction = decoder_.decode(address_, file_.from(address_));
    if (instruction == nullptr || function_ == nullptr)
      return {.reads = {{word_of_register(0), 3 * kLargestFrame}}, .pointed_to = {kAnywhere}};
    const std::span<const cs_x86_op> operands = decoder_.operands();
    const bool clears = instruction->id == X86_INS_XOR && operands[0].type == X86_OP_REG &&
                        operands[1].type == X86_OP_REG && operands[0].reg == operands[1].reg;
    const bool replaces = std::ranges::count(kReplacers, instruction->id) > 0 ||
                          std::string_view(instruction->mnemonic).starts_with("set");
    for (const cs_x86_op& operand :
         operands.first(instruction->id == X86_INS_NOP ? 0 : operands.size())) {
      const bool is_written = clears || (replaces && &operand == operands.data());
      if (operand.type == X86_OP_REG) add_register(operand.reg, is_written);
      if (operand.type == X86_OP_REG && operand.reg == X86_REG_RSP && &operand != operands.data()) {
        cs_x86_op top{};
        top.mem.base = X86_REG_RSP;
        add_memory(top, false, true);
      }
      if (operand.type == X86_OP_MEM)
        add_memory(operand, is_written, instruction->id == X86_INS_LEA);
    }
    for (const uint16_t name :
         std::span(instruction->detail->regs_read, instruction->detail->regs_read_count))
      add_register(static_cast<x86_reg>(name), false);
    add_ways_on(*instruction);
    return step_;
  }

 private:
  static constexpr Span kAnywhere{-kLargestFrame, 2 * kLargestFrame};

  void add_register(x86_reg name, bool is_written) {
    for (size_t number = 0; number < kRegisters.size(); ++number) {
      const auto part = std::ranges::find(kRegisters[number], name) - kRegisters[number].begin();
      // Writing its low half clears the rest.
      if (part < 4 && is_written)
        step_.writes.push_back(
            {word_of_register(number), part == 1 ? kWordBytes : kWordBytes >> part});
      if (part < 4 && !is_written)
        step_.reads.push_back({word_of_register(number), kWordBytes >> part});
      if (number < kHighBytes.size() && name == kHighBytes[number])
        step_.reads.push_back({word_of_register(number) + 1, 1});
    }
  }

  void add_memory(const cs_x86_op& operand, bool is_written, bool is_only_address) {
    add_register(operand.mem.base, false);
    add_register(operand.mem.index, false);
    const bool is_from_base = rule_ != nullptr && operand.mem.base == kRegisters[rule_->base][0];
    if (!is_from_base && operand.mem.base != X86_REG_RSP) return;
    // A function that aligns its frame goes by another register than its rule does.
    const Span span = is_from_base ? Span{operand.mem.disp - rule_->end, operand.size} : kAnywhere;
    if (!is_from_base || is_only_address || operand.mem.index != X86_REG_INVALID)
      step_.pointed_to.push_back({span.begin, is_from_base ? 1 : span.size});
    if (is_only_address || operand.mem.index != X86_REG_INVALID) return;
    if (!is_written) {
      step_.reads.push_back(span);
    } else if (is_from_base) {
      step_.writes.push_back(span);
    }
  }

  void add_call() {
    const elf::Symbol* const callee = file_.symbol_at(decoder_.target());
    if (callee != nullptr &&
        (callee->name == ingame::kSpinCounterSymbol || callee->name == ingame::kRecorderSymbol))
      return;
    for (const int number : kArguments)
      step_.reads.push_back({word_of_register(number), kWordBytes});
    for (const int number : kLostInCalls)
      step_.writes.push_back({word_of_register(number), kWordBytes});
  }

  // As a compiler's cold part of it, or the stubs, to which some of its instructions have moved.
  bool is_in_function(uint64_t target) const {
    const elf::Symbol* const symbol = file_.symbol_at(target);
    return symbol != nullptr &&
           (symbol->address != target || symbol->name == ingame::kStubsSymbol ||
            symbol->name.find(".cold") != std::string_view::npos);
  }

  void add_ways_on(const cs_insn& instruction) {
    const uint64_t end = function_->address + function_->size;
    const bool is_jump = instruction.id == X86_INS_JMP;
    if (decoder_.is_in(CS_GRP_CALL)) add_call();
    if (!decoder_.is_in(CS_GRP_RET) && !is_jump && instruction.id != X86_INS_UD2 &&
        address_ + instruction.size < end)
      step_.next.push_back(address_ + instruction.size);
    if (!decoder_.is_in(CS_GRP_JUMP)) return;
    const bool is_direct = decoder_.operands()[0].type == X86_OP_IMM;
    if (is_direct && is_in_function(decoder_.target()))
      return step_.next.push_back(decoder_.target());
    if (is_direct) add_call();
    jumps_by_table_ = !is_direct;
  }

  // Those of every table of distances that the function uses. With none, it may go anywhere.
  void add_cases() {
    std::vector<uint64_t> all;
    const uint64_t end = function_->address + function_->size;
    for (uint64_t next = function_->address; next < end;) {
      const cs_insn* const other = decoder_.decode(all.emplace_back(next), file_.from(next));
      if (other == nullptr) return step_.next.swap(all);
      next += other->size;
      const uint64_t table = other->id == X86_INS_LEA ? decoder_.target() : 0;
      for (ByteReader rows(file_.from(table)); rows.rest().size() >= sizeof(int32_t);) {
        const uint64_t target = table + rows.fixed<int32_t>();
        const elf::Symbol* const part = file_.symbol_at(target);
        if (target == end) continue;  // A case that cannot happen.
        if (part == nullptr || !part->name.starts_with(function_->name)) break;
        step_.next.push_back(target);
      }
    }
    // What follows a table may seem to be more of it.
    std::erase_if(step_.next, [&](uint64_t target) {
      return target - function_->address < function_->size &&
             !std::ranges::binary_search(all, target);
    });
    if (step_.next.empty()) step_.next = all;
  }

  const elf::File& file_;
  Decoder& decoder_;
  const uint64_t address_;
  const elf::Symbol* const function_;
  const FrameRule* const rule_;
  Step step_;
  bool jumps_by_table_ = false;
};

// An interpreter's loop has as many jumps as cases. They meet in one step, or a search would take
// the square of that.
FrameLiveness::Step& FrameLiveness::step_at(uint64_t address) {
  const auto [known, is_new] = steps_.try_emplace(address);
  Step& step = known->second;
  if (!is_new) return step;
  StepReader reader(program_, decoder_, address);
  step = reader.read();
  if (!reader.jumps_by_table()) return step;
  const auto [cases, are_new] = cases_.try_emplace(reader.function());
  if (are_new) cases->second = StepReader(program_, decoder_, address).read_cases();
  step.cases = &cases->second;
  return step;
}

const std::vector<FrameLiveness::Step*>& FrameLiveness::ways_from(Step& step) {
  if (step.ways) return *step.ways;
  std::vector<Step*>& ways = step.ways.emplace();
  for (const uint64_t next : step.next) ways.push_back(&step_at(next));
  if (step.cases != nullptr) ways.push_back(step.cases);
  return ways;
}

uint8_t& FrameLiveness::seen_at(Step& step) const {
  if (std::exchange(step.search, search_) != search_) step.seen = 0;
  return step.seen;
}

uint8_t FrameLiveness::use_of(uint64_t start, int64_t word) {
  const auto [known, is_new] = uses_.try_emplace({start, word});
  uint8_t& read = known->second;
  if (!is_new) return read;
  const auto bytes_in = [&](const std::vector<Span>& spans) {
    uint8_t bytes = 0;
    for (const auto& [begin, size] : spans) {
      for (int64_t at = std::max(begin, word); at < std::min(begin + size, word + kWordBytes); ++at)
        bytes |= 1 << (at - word);
    }
    return bytes;
  };
  ++search_;
  for (std::vector<std::pair<Step*, uint8_t>> ways{{&step_at(start), kWholeWord}}; !ways.empty();) {
    auto [step, bytes] = ways.back();
    ways.pop_back();
    uint8_t& seen = seen_at(*step);
    bytes &= ~seen;
    if (bytes == 0) continue;
    seen |= bytes;
    read |= bytes & bytes_in(step->reads);
    bytes &= ~(bytes_in(step->writes) | read);
    if (bytes == 0) continue;
    for (Step* const next : ways_from(*step)) ways.emplace_back(next, bytes);
  }
  return read;
}

uint8_t FrameLiveness::live_bytes(const std::vector<Frame>& frames, size_t index,
                                  uint64_t address) {
  const Frame& frame = frames[index];
  const size_t number = std::ranges::find(frame.registers, address) - frame.registers.begin();
  if (number < frame.registers.size()) return use_of(frame.next, word_of_register(number));
  uint8_t live = 0;
  // A callee reads the arguments that lie in its caller's frame.
  for (size_t reader = index - std::min<size_t>(index, 1); reader <= index; ++reader)
    live |= use_of(frames[reader].next, static_cast<int64_t>(address - frames[reader].end));
  return live != 0 && lies_in_unmade_object(frame, static_cast<int64_t>(address - frame.end))
             ? 0
             : live;
}

FrameLiveness::Setting FrameLiveness::setting_of(const Frame& frame, Span bytes) {
  const auto [known, is_new] = settings_.try_emplace({frame.next, bytes.begin, bytes.size});
  Setting& setting = known->second;
  const elf::Symbol* const function = program_.file().symbol_at(frame.instruction);
  if (!is_new || function == nullptr) return setting;
  const auto touches = [&](const std::vector<Span>& spans) {
    return std::ranges::any_of(spans, [&](const Span& span) {
      return span.begin < bytes.begin + bytes.size && bytes.begin < span.begin + span.size;
    });
  };
  constexpr uint8_t kUnset = 1, kSet = 2;
  ++search_;
  for (std::vector<std::pair<Step*, uint8_t>> ways{{&step_at(function->address), kUnset}};
       !ways.empty();) {
    const auto [step, before] = ways.back();
    ways.pop_back();
    uint8_t& seen = seen_at(*step);
    if ((seen & before) != 0) continue;
    seen |= before;
    // What only seems to read may write too.
    const bool is_set = before == kSet || touches(step->writes) || touches(step->pointed_to) ||
                        touches(step->reads);
    for (Step* const next : ways_from(*step)) ways.emplace_back(next, is_set ? kSet : kUnset);
    for (const Span& object : step->pointed_to) {
      if (object.begin <= bytes.begin && setting.object < object.begin)
        setting.object = object.begin;
    }
  }
  // A handler of exceptions is on no such way.
  const uint8_t seen = seen_at(step_at(frame.next));
  setting.may_be_unset = (seen & kUnset) != 0;
  setting.may_be_set = (seen & kSet) != 0 || !setting.may_be_unset;
  return setting;
}

bool FrameLiveness::may_have_set(const Frame& frame, uint64_t address, uint64_t size) {
  return address < frame.begin || address >= frame.end ||
         setting_of(frame, {static_cast<int64_t>(address - frame.end), static_cast<int64_t>(size)})
             .may_be_set;
}

std::optional<uint64_t> FrameLiveness::made_object_below(const Frame& frame, uint64_t address) {
  const auto word = static_cast<int64_t>(address - frame.end);
  if (address < frame.begin) return std::nullopt;
  const std::optional<int64_t> object = setting_of(frame, {word, kWordBytes}).object;
  if (!object || lies_in_unmade_object(frame, word)) return std::nullopt;
  return frame.end + *object;
}

// As the result of a later call does. That call writes it, through a pointer, before it is read.
bool FrameLiveness::lies_in_unmade_object(const Frame& frame, int64_t word) {
  const std::optional<int64_t> object = setting_of(frame, {word, kWordBytes}).object;
  return object && setting_of(frame, {*object, word + kWordBytes - *object}).may_be_unset;
}

}  // namespace tickrec::types
