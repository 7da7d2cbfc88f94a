#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.hpp"

namespace tickrec::marks {

// A general register, by its number in an instruction.
enum Register : uint8_t {
  kRax,
  kRcx,
  kRdx,
  kRbx,
  kRsp,
  kRbp,
  kRsi,
  kRdi,
  kR11 = 11,
  kNoRegister = 16
};
using RegisterSet = uint16_t;
constexpr RegisterSet kEveryRegister = 0xffff;
constexpr RegisterSet set_of(Register one) { return static_cast<RegisterSet>(1U << one); }

// base + index * scale + offset. With neither register, `offset` is the whole address.
struct Address {
  Register base = kNoRegister;
  Register index = kNoRegister;
  uint8_t scale = 1;
  int64_t offset = 0;

  RegisterSet registers() const { return set_of(base) | set_of(index); }
};

// What an instruction writes, apart from its own stack and its thread's variables.
struct Store {
  enum class Kind : uint8_t {
    kNone,
    kPlain,     // `bytes` at `address`.
    kRepeated,  // %rcx times `bytes`, from %rdi up.
    kUnknown,   // Such as a system call, or a scatter.
  };
  Kind kind = Kind::kNone;
  uint16_t bytes = 0;
  Address address;
};

// What an instruction asks of the machine, whose answer is not the same on every run.
enum class Asks : uint8_t {
  kNothing,
  kCycles,
  kCyclesAndCore,
  kCore,
  kEventCount,
  kEnabledFeatures,
  kRandom,
  kIdentity,
  kKernel,
};

struct Instruction {
  enum class Flow : uint8_t {
    kNext,
    kBranch,   // To `target`, or to the next.
    kJump,     // To `target`.
    kCall,     // Of `target`, or through a pointer if that is 0.
    kLeave,    // A return, a jump through a pointer, or a trap.
    kUnknown,  // It cannot be decoded, and only its first byte is known.
  };

  uint64_t address = 0;
  BytesView bytes;
  Flow flow = Flow::kNext;
  uint64_t target = 0;
  uint8_t opcode = 0;  // Its last byte, which has a branch's condition.
  uint8_t mod_rm_at = 0;
  bool is_padding = false;
  bool is_odd = false;  // No compiler writes it, and hardly any person: it is likelier to be data.

  // What an operand of the form [rip + offset] refers to, and where its offset is in `bytes`.
  uint64_t operand_target = 0;
  uint8_t operand_at = 0;
  bool takes_address = false;  // It is a `lea`.

  Store store;
  Store stack_store;                    // But for a call's return address.
  std::optional<int32_t> stack_change;  // What it adds to %rsp, if that is a fixed distance.
  bool jumps_by_register = false;
  bool has_operand_on_stack = false;
  bool may_change_stacks = false;  // It sets %rsp, other than by a fixed distance.
  RegisterSet reads = 0;
  RegisterSet writes = 0;
  RegisterSet replaces = 0;  // Those of `writes` whose old value certainly leaves no trace.
  Asks asks = Asks::kNothing;
  uint8_t operand_bits = 0;

  uint64_t end() const { return address + bytes.size(); }
  bool goes_on() const {
    return flow != Flow::kJump && flow != Flow::kLeave && flow != Flow::kUnknown;
  }
};

// The first instruction of `rest`, which lies at `address`. Throws kRefused if it has none.
Instruction decode(uint64_t address, BytesView rest);

}  // namespace tickrec::marks
