#include "game/instrument/instructions.hpp"

#include <Zydis/Zydis.h>
#include <elf.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <span>

#include "base/error.hpp"
#include "game/runtime/cards.hpp"

namespace tickrec::marks {
namespace {

using Flow = Instruction::Flow;

// Each writes memory that its operands do not name, or changes what later instructions write.
constexpr std::array kUnknownWriters{
    ZYDIS_MNEMONIC_SYSCALL,    ZYDIS_MNEMONIC_SYSENTER,  ZYDIS_MNEMONIC_INT,
    ZYDIS_MNEMONIC_STD,        ZYDIS_MNEMONIC_POPFQ,     ZYDIS_MNEMONIC_WRFSBASE,
    ZYDIS_MNEMONIC_CLZERO,     ZYDIS_MNEMONIC_MOVDIR64B, ZYDIS_MNEMONIC_ENQCMD,
    ZYDIS_MNEMONIC_TILESTORED, ZYDIS_MNEMONIC_MASKMOVQ,  ZYDIS_MNEMONIC_MASKMOVDQU,
    ZYDIS_MNEMONIC_VMASKMOVDQU};
// With a register for the bit's number, these reach far past their operand.
constexpr std::array kBitWriters{ZYDIS_MNEMONIC_BTS, ZYDIS_MNEMONIC_BTR, ZYDIS_MNEMONIC_BTC};
// These write the whole of their first operand, whatever their sources hold.
constexpr std::array kReplacers{ZYDIS_MNEMONIC_MOV,    ZYDIS_MNEMONIC_MOVZX, ZYDIS_MNEMONIC_MOVSX,
                                ZYDIS_MNEMONIC_MOVSXD, ZYDIS_MNEMONIC_LEA,   ZYDIS_MNEMONIC_POP,
                                ZYDIS_MNEMONIC_MOVD,   ZYDIS_MNEMONIC_MOVQ};
constexpr std::array kAdjusters{ZYDIS_MNEMONIC_ADD, ZYDIS_MNEMONIC_SUB, ZYDIS_MNEMONIC_AND};
constexpr std::array kTraps{ZYDIS_MNEMONIC_UD2, ZYDIS_MNEMONIC_HLT};

Register general(ZydisRegister name) {
  const ZydisRegister whole = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name);
  if (ZydisRegisterGetClass(whole) != ZYDIS_REGCLASS_GPR64) return kNoRegister;
  return static_cast<Register>(ZydisRegisterGetId(whole));
}

Address address_of(const ZydisDecodedOperand& operand) {
  return {general(operand.mem.base), general(operand.mem.index),
          std::max<uint8_t>(operand.mem.scale, 1), operand.mem.disp.value};
}

class Decoder {
 public:
  Decoder() { ZydisDecoderInit(&decoder_, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64); }

  Instruction decode(uint64_t address, BytesView rest) {
    if (ZYAN_FAILED(
            ZydisDecoderDecodeFull(&decoder_, rest.data(), rest.size(), &raw_, operands_.data()))) {
      fail(Cause::kRefused, "its code at {:#x} is not an instruction", address);
    }
    Instruction found{.address = address, .bytes = rest.substr(0, raw_.length)};
    found.opcode = raw_.opcode;
    found.is_padding = raw_.mnemonic == ZYDIS_MNEMONIC_NOP;
    if (found.is_padding) return found;
    for (const ZydisDecodedOperand& operand : std::span(operands_).first(raw_.operand_count)) {
      if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER) note_register(operand, found);
      if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY) note_memory(operand, found);
      if (operand.type == ZYDIS_OPERAND_TYPE_IMMEDIATE && operand.imm.is_relative != 0)
        found.target = found.end() + operand.imm.value.s;
    }
    if (is(kUnknownWriters)) {
      found.store.kind = Store::Kind::kUnknown;
      found.reads = found.writes = kEveryRegister;
    }
    if (clears_a_register()) found.reads = 0;
    if (raw_.mnemonic == ZYDIS_MNEMONIC_LEAVE) found.may_change_stacks = true;
    found.asks = asks();
    found.operand_bits = raw_.operand_width;
    found.flow = flow_of(found);
    return found;
  }

 private:
  bool is(const auto& mnemonics) const { return std::ranges::count(mnemonics, raw_.mnemonic) > 0; }

  bool clears_a_register() const {
    return raw_.mnemonic == ZYDIS_MNEMONIC_XOR && operands_[0].size >= 32 &&
           operands_[0].type == ZYDIS_OPERAND_TYPE_REGISTER &&
           operands_[1].type == ZYDIS_OPERAND_TYPE_REGISTER &&
           operands_[0].reg.value == operands_[1].reg.value;
  }

  Asks asks() const {
    switch (raw_.mnemonic) {
      case ZYDIS_MNEMONIC_RDTSC:
        return Asks::kCycles;
      case ZYDIS_MNEMONIC_RDPMC:
        return Asks::kEventCount;
      case ZYDIS_MNEMONIC_RDTSCP:
        return Asks::kCyclesAndCore;
      case ZYDIS_MNEMONIC_RDPID:
        return Asks::kCore;
      case ZYDIS_MNEMONIC_XGETBV:
        return Asks::kEnabledFeatures;
      case ZYDIS_MNEMONIC_RDRAND:
      case ZYDIS_MNEMONIC_RDSEED:
        return Asks::kRandom;
      case ZYDIS_MNEMONIC_CPUID:
        return Asks::kIdentity;
      case ZYDIS_MNEMONIC_SYSCALL:
        return Asks::kKernel;
      default:
        return Asks::kNothing;
    }
  }

  void note_register(const ZydisDecodedOperand& operand, Instruction& found) const {
    const Register number = general(operand.reg.value);
    const bool is_replaced =
        operand.id == 0 && operand.size >= 32 && (is(kReplacers) || clears_a_register());
    (is_replaced ? found.replaces : found.reads) |= set_of(number);
    if ((operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) == 0) return;
    found.writes |= set_of(number);
    const bool is_adjusted = is(kAdjusters) && operands_[1].type == ZYDIS_OPERAND_TYPE_IMMEDIATE;
    if (number == kRsp && operand.visibility != ZYDIS_OPERAND_VISIBILITY_HIDDEN && !is_adjusted)
      found.may_change_stacks = true;
  }

  void note_memory(const ZydisDecodedOperand& operand, Instruction& found) const {
    Address address = address_of(operand);
    found.reads |= address.registers();
    if (operand.mem.base == ZYDIS_REGISTER_RIP || operand.mem.base == ZYDIS_REGISTER_EIP) {
      found.operand_target = address.offset += static_cast<int64_t>(found.end());
      found.operand_at = raw_.raw.disp.offset;
      found.takes_address = raw_.mnemonic == ZYDIS_MNEMONIC_LEA;
    }
    if ((operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) == 0) return;
    const auto bytes = static_cast<uint16_t>(operand.size / 8);
    const bool is_known =
        operand.mem.type == ZYDIS_MEMOP_TYPE_MEM && bytes > 0 && bytes <= game::cards::kCardBytes &&
        operand.mem.segment != ZYDIS_REGISTER_GS && found.store.kind == Store::Kind::kNone &&
        !(is(kBitWriters) && operands_[1].type == ZYDIS_OPERAND_TYPE_REGISTER);
    const bool is_on_stack = address.base == kRsp && address.index == kNoRegister;
    if (is_on_stack || operand.mem.segment == ZYDIS_REGISTER_FS) return;
    const bool is_repeated = (raw_.attributes & (ZYDIS_ATTRIB_HAS_REP | ZYDIS_ATTRIB_HAS_REPE |
                                                 ZYDIS_ATTRIB_HAS_REPNE)) != 0;
    const Store::Kind kind = is_repeated ? Store::Kind::kRepeated : Store::Kind::kPlain;
    found.store = {is_known ? kind : Store::Kind::kUnknown, bytes, address};
  }

  Flow flow_of(const Instruction& found) const {
    const ZydisInstructionCategory category = raw_.meta.category;
    if (category == ZYDIS_CATEGORY_CALL) return Flow::kCall;
    if (category == ZYDIS_CATEGORY_RET || is(kTraps)) return Flow::kLeave;
    if (raw_.mnemonic == ZYDIS_MNEMONIC_JMP) return found.target != 0 ? Flow::kJump : Flow::kLeave;
    if (found.target == 0) return Flow::kNext;
    if (raw_.mnemonic == ZYDIS_MNEMONIC_XBEGIN || category != ZYDIS_CATEGORY_COND_BR)
      fail(Cause::kRefused, "its code at {:#x} branches in an unusual way", found.address);
    return Flow::kBranch;
  }

  ZydisDecoder decoder_{};
  ZydisDecodedInstruction raw_{};
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands_{};
};

elf::Segment code_segment(const elf::File& library, Code::Extent extent) {
  const auto count = std::ranges::count(library.segments(), true, &elf::Segment::is_code);
  if (count == 0 || (count > 1 && extent == Code::Extent::kWhole))
    fail(Cause::kRefused, "its code is not in one segment");
  return *std::ranges::find(library.segments(), true, &elf::Segment::is_code);
}

// Finds the code that no symbol's size covers, by going where a processor would.
class Tracer {
 public:
  Tracer(const elf::File& library, const Code& known) : library_(library), known_(known) {
    for (const Instruction& instruction : known) note_ways_from(instruction);
    const elf::Section* const symbols = library.section(".symtab");
    for (ByteReader in(symbols != nullptr ? symbols->data : BytesView()); !in.done();) {
      const auto symbol = in.fixed<Elf64_Sym>();
      if (ELF64_ST_TYPE(symbol.st_info) == STT_FUNC) certain_.push_back(symbol.st_value);
    }
  }

  const std::map<uint64_t, Instruction>& trace() {
    while (!certain_.empty() || !likely_.empty()) {
      const bool is_certain = !certain_.empty();
      std::vector<uint64_t>& starts = is_certain ? certain_ : likely_;
      const std::vector<Instruction> run = run_from(starts.back());
      starts.pop_back();
      if (!is_certain && holds_an_operand(run)) continue;
      for (const Instruction& instruction : run) {
        found_.emplace(instruction.address, instruction);
        note_ways_from(instruction);
      }
    }
    return found_;
  }

  // After trace(). What is only pointed to may be a table, and so cannot be changed. Gives the
  // instructions there whose results would have to be recorded if it is code.
  std::vector<uint64_t> doubtful() {
    std::set<uint64_t> starts = pointed_to_;
    for (const uint64_t word : library_.relocated_words()) {
      if (const BytesView bytes = library_.from(word); bytes.size() >= sizeof word)
        starts.insert(ByteReader(bytes).fixed<uint64_t>());
    }
    std::erase_if(starts,
                  [&](uint64_t start) { return operands_.contains(start) || !is_free(start, 1); });
    const std::map<uint64_t, Instruction> certain = found_;
    certain_.assign(starts.begin(), starts.end());
    std::vector<uint64_t> addresses;
    for (const auto& [address, instruction] : trace()) {
      if (instruction.asks != Asks::kNothing && !certain.contains(address))
        addresses.push_back(address);
    }
    return addresses;
  }

 private:
  // What follows a call may be data, if that does not return.
  void note_ways_from(const Instruction& instruction) {
    if (instruction.target != 0 && is_free(instruction.target, 1))
      certain_.push_back(instruction.target);
    if (instruction.flow == Flow::kCall && found_.contains(instruction.address))
      likely_.push_back(instruction.end());
    if (known_.contains(instruction.operand_target))
      (instruction.takes_address ? pointed_to_ : operands_).insert(instruction.operand_target);
  }

  bool holds_an_operand(const std::vector<Instruction>& run) const {
    if (run.empty()) return false;
    for (const Instruction& instruction : run) {
      if (pointed_to_.contains(instruction.address)) return true;
      if (!instruction.is_padding && instruction.bytes != "\xcc") break;
    }
    const auto next = operands_.lower_bound(run.front().address);
    return next != operands_.end() && *next < run.back().end();
  }

  bool is_free(uint64_t address, uint64_t bytes) const {
    const uint64_t last = address + bytes - 1;
    const auto after = found_.upper_bound(last);
    const auto known = std::ranges::upper_bound(known_, last, {}, &Instruction::address);
    return known_.contains(address) && known_.contains(last) &&
           library_.symbol_at(address) == nullptr && library_.symbol_at(last) == nullptr &&
           (after == found_.begin() || std::prev(after)->second.end() <= address) &&
           (known == known_.begin() || std::prev(known)->end() <= address);
  }

  // As far as a call, an end or known code. Nothing, unless all of that decodes.
  std::vector<Instruction> run_from(uint64_t next) {
    std::vector<Instruction> run;
    try {
      while (!found_.contains(next) && !known_.find(next)) {
        const Instruction instruction = decoder_.decode(next, library_.from(next));
        if (!is_free(next, instruction.bytes.size())) return {};
        next = run.emplace_back(instruction).end();
        if (!instruction.goes_on() || instruction.flow == Flow::kCall) break;
      }
    } catch (const Error&) {
      return {};
    }
    return run;
  }

  const elf::File& library_;
  const Code& known_;
  Decoder decoder_;
  std::vector<uint64_t> certain_, likely_;
  // What code reads in the code's segment, and what it only points to, which may be a label.
  std::set<uint64_t> operands_, pointed_to_;
  std::map<uint64_t, Instruction> found_;
};

}  // namespace

Code::Code(const elf::File& library, Extent extent)
    : extent_(extent), segment_(code_segment(library, extent)) {
  if (!is_whole()) {
    decode_functions(library);
    add_unsized(library);
    return;
  }
  Decoder decoder;
  for (const elf::Section& section : library.sections()) {
    if (!contains(section.address)) continue;
    TICKREC_ASSERT(instructions_.empty() || instructions_.back().end() <= section.address);
    for (size_t at = 0; at < section.data.size(); at += instructions_.back().bytes.size()) {
      instructions_.push_back(decoder.decode(section.address + at, section.data.substr(at)));
    }
  }
  for (const Instruction& instruction : instructions_) {
    if (instruction.target != 0) index_of(instruction.target);
  }
}

void Code::decode_functions(const elf::File& library) {
  Decoder decoder;
  for (const elf::Symbol& function : library.symbols()) {
    if (function.kind != elf::Symbol::Kind::kFunction || !contains(function.address) ||
        (!instructions_.empty() && function.address < instructions_.back().end())) {
      continue;
    }
    const size_t earlier = instructions_.size();
    const uint64_t end = function.address + function.size;
    uint64_t next = function.address;
    try {
      for (; next < end || library.symbol_at(next) == nullptr; next = instructions_.back().end()) {
        const Instruction instruction = decoder.decode(next, library.from(next));
        if (next >= end && !instruction.is_padding) break;
        instructions_.push_back(instruction);
      }
    } catch (const Error&) {
      if (next < end) instructions_.resize(earlier);
    }
  }
}

// Most games' is only the linker's and the runtime's, and is better left alone.
void Code::add_unsized(const elf::File& library) {
  Tracer tracer(library, *this);
  const std::map<uint64_t, Instruction> unsized = tracer.trace();
  doubtful_ = tracer.doubtful();
  if (std::ranges::all_of(unsized,
                          [](const auto& one) { return one.second.asks == Asks::kNothing; }))
    return;
  for (const auto& [address, instruction] : unsized) instructions_.push_back(instruction);
  std::ranges::sort(instructions_, {}, &Instruction::address);
}

std::optional<size_t> Code::find(uint64_t address) const {
  const auto found = std::ranges::lower_bound(instructions_, address, {}, &Instruction::address);
  if (found == end() || found->address != address) return std::nullopt;
  return found - begin();
}

size_t Code::index_of(uint64_t address) const {
  const std::optional<size_t> index = find(address);
  if (!index) fail(Cause::kRefused, "it may jump to {:#x}, where no instruction starts", address);
  return *index;
}

}  // namespace tickrec::marks
