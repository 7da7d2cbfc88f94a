#pragma once

#include <optional>
#include <vector>

#include "game/elf/file.hpp"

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
    kBranch,  // To `target`, or to the next.
    kJump,    // To `target`.
    kCall,    // Of `target`, or through a pointer if that is 0.
    kLeave,   // A return, a jump through a pointer, or a trap.
  };

  uint64_t address = 0;
  BytesView bytes;
  Flow flow = Flow::kNext;
  uint64_t target = 0;
  uint8_t opcode = 0;  // Its last byte, which has a branch's condition.
  bool is_padding = false;

  // What an operand of the form [rip + offset] refers to, and where its offset is in `bytes`.
  uint64_t operand_target = 0;
  uint8_t operand_at = 0;
  bool takes_address = false;  // It is a `lea`.

  Store store;
  bool may_change_stacks = false;  // It sets %rsp, other than by a fixed distance.
  RegisterSet reads = 0;
  RegisterSet writes = 0;
  RegisterSet replaces = 0;  // Those of `writes` whose old value certainly leaves no trace.
  Asks asks = Asks::kNothing;
  uint8_t operand_bits = 0;

  uint64_t end() const { return address + bytes.size(); }
  bool goes_on() const { return flow != Flow::kJump && flow != Flow::kLeave; }
};

// Every instruction of a library, in order of address.
class Code {
 public:
  enum class Extent : uint8_t {
    kWhole,      // Throws kRefused unless all decodes, and each jump leads to an instruction.
    kFunctions,  // Each that decodes, and code that they lead to. There may be data between them.
  };
  explicit Code(const elf::File& library, Extent extent = Extent::kWhole);

  bool is_whole() const { return extent_ == Extent::kWhole; }
  const elf::Segment& segment() const { return segment_; }
  bool contains(uint64_t address) const {
    return address - segment_.address < segment_.data.size();
  }

  // Where an instruction such as rdtsc lies, if bytes that may as well be data are code.
  const std::vector<uint64_t>& doubtful() const { return doubtful_; }

  size_t size() const { return instructions_.size(); }
  const Instruction& operator[](size_t index) const { return instructions_[index]; }
  auto begin() const { return instructions_.begin(); }
  auto end() const { return instructions_.end(); }

  // The index of the instruction that starts there.
  std::optional<size_t> find(uint64_t address) const;
  // The same, but throws kRefused if there is none.
  size_t index_of(uint64_t address) const;

 private:
  void decode_functions(const elf::File& library);
  void add_unsized(const elf::File& library);

  Extent extent_;
  elf::Segment segment_;
  std::vector<Instruction> instructions_;
  std::vector<uint64_t> doubtful_;
};

}  // namespace tickrec::marks
