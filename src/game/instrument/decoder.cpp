#include "game/instrument/decoder.hpp"

#include <Zydis/Zydis.h>

#include <algorithm>
#include <array>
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
constexpr std::array kOddCategories{ZYDIS_CATEGORY_IO, ZYDIS_CATEGORY_IOSTRINGOP,
                                    ZYDIS_CATEGORY_INTERRUPT, ZYDIS_CATEGORY_FLAGOP};
constexpr std::array kOddOnes{ZYDIS_MNEMONIC_ENTER, ZYDIS_MNEMONIC_XLAT, ZYDIS_MNEMONIC_IRETD,
                              ZYDIS_MNEMONIC_FWAIT, ZYDIS_MNEMONIC_HLT};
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

// Even for xsave, whose size depends on the processor, and is at most 11 kB so far.
bool is_far_from_world(const Address& address) {
  constexpr int64_t kLargestStoreBytes = 1 << 20;
  return address.registers() == 0 && !game::cards::is_in_world(address.offset) &&
         !game::cards::is_in_world(address.offset + kLargestStoreBytes);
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
    found.mod_rm_at = raw_.raw.modrm.offset;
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
    found.stack_change = stack_change();
    found.jumps_by_register =
        raw_.mnemonic == ZYDIS_MNEMONIC_JMP && operands_[0].type == ZYDIS_OPERAND_TYPE_REGISTER;
    found.is_odd = is_odd(found);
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

  bool is_odd(const Instruction& found) const {
    constexpr uint8_t kReturnAndPop = 0xc2;
    return is(kOddOnes) || std::ranges::count(kOddCategories, raw_.meta.category) > 0 ||
           raw_.meta.branch_type == ZYDIS_BRANCH_TYPE_FAR || found.bytes == BytesView("\0\0", 2) ||
           (raw_.meta.category == ZYDIS_CATEGORY_RET && raw_.opcode == kReturnAndPop);
  }

  std::optional<int32_t> stack_change() const {
    const bool is_of_stack = operands_[0].type == ZYDIS_OPERAND_TYPE_REGISTER &&
                             operands_[0].reg.value == ZYDIS_REGISTER_RSP;
    if (raw_.mnemonic == ZYDIS_MNEMONIC_PUSH) return -raw_.operand_width / 8;
    if (raw_.mnemonic == ZYDIS_MNEMONIC_POP && !is_of_stack) return raw_.operand_width / 8;
    if (!is_of_stack || operands_[1].type != ZYDIS_OPERAND_TYPE_IMMEDIATE) return std::nullopt;
    if (raw_.mnemonic == ZYDIS_MNEMONIC_ADD) return operands_[1].imm.value.s;
    if (raw_.mnemonic == ZYDIS_MNEMONIC_SUB) return -operands_[1].imm.value.s;
    return std::nullopt;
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
    found.has_operand_on_stack |=
        address.base == kRsp && operand.visibility != ZYDIS_OPERAND_VISIBILITY_HIDDEN;
    if (operand.mem.base == ZYDIS_REGISTER_RIP || operand.mem.base == ZYDIS_REGISTER_EIP) {
      found.operand_target = address.offset += static_cast<int64_t>(found.end());
      found.operand_at = raw_.raw.disp.offset;
      found.takes_address = raw_.mnemonic == ZYDIS_MNEMONIC_LEA;
    }
    if ((operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) == 0) return;
    const auto bytes = static_cast<uint16_t>(operand.size / 8);
    if (bytes > game::cards::kCardBytes && is_far_from_world(address) &&
        operand.mem.segment != ZYDIS_REGISTER_GS && operand.mem.type == ZYDIS_MEMOP_TYPE_MEM)
      return;
    const bool is_known =
        operand.mem.type == ZYDIS_MEMOP_TYPE_MEM && bytes > 0 && bytes <= game::cards::kCardBytes &&
        operand.mem.segment != ZYDIS_REGISTER_GS && found.store.kind == Store::Kind::kNone &&
        !(is(kBitWriters) && operands_[1].type == ZYDIS_OPERAND_TYPE_REGISTER);
    const bool is_on_stack = address.base == kRsp && address.index == kNoRegister;
    if (operand.mem.segment == ZYDIS_REGISTER_FS || raw_.meta.category == ZYDIS_CATEGORY_CALL)
      return;
    if (is_on_stack && operand.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN)
      address.offset -= bytes;  // It is pushed.
    if (address.base == kRsp && raw_.mnemonic == ZYDIS_MNEMONIC_POP) address.offset += bytes;
    const bool is_repeated = (raw_.attributes & (ZYDIS_ATTRIB_HAS_REP | ZYDIS_ATTRIB_HAS_REPE |
                                                 ZYDIS_ATTRIB_HAS_REPNE)) != 0;
    const Store::Kind kind = is_repeated ? Store::Kind::kRepeated : Store::Kind::kPlain;
    (is_on_stack ? found.stack_store : found.store) = {is_known ? kind : Store::Kind::kUnknown,
                                                       bytes, address};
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

}  // namespace

Instruction decode(uint64_t address, BytesView rest) { return Decoder().decode(address, rest); }

}  // namespace tickrec::marks
