#pragma once

#include <utility>

#include "game/instrument/instructions.hpp"

namespace tickrec::marks {

// Writes x86-64 code. No mark changes a flag or touches the stack, so a game cannot tell that it
// ran. Each takes the registers that are `live`. It uses another, or else uses %r11 and reloads it.
class Assembler {
 public:
  explicit Assembler(uint64_t address) : address_(address) {}

  const Bytes& bytes() const { return bytes_; }
  uint64_t here() const { return address_ + bytes_.size(); }

  // Must follow each write to %r11 that matters. Saving it before each mark instead would make
  // every round of a loop wait for the last.
  void keep_scratch();
  void mark(const Address& address, RegisterSet live);
  void mark_repeated(uint16_t element_bytes);
  void mark_unseen();
  void mark_unseen_for_good();
  // Has the effect of mark_unseen() if the stack is in the world.
  void check_stack(RegisterSet live);
  // How many instructions those have written since the last call.
  size_t take_mark_instructions() { return std::exchange(mark_instructions_, 0); }

  // An instruction that does not lead to a fixed address.
  void copy(const Instruction& instruction);
  // Calls it with `number` and then those registers on the stack, from where it takes them back.
  struct Call {
    uint64_t return_address;
    int32_t pushed_bytes;  // By how much the stack pointer is lower there.
  };
  Call call_with(uint64_t function, uint8_t number, const std::vector<Register>& registers);
  // Calls it with `place` in %rax, whose own value is on the stack, below the red zone.
  void call_as_if_at(uint64_t function, uint64_t place);
  // These four return a place to give to aim(). The first does what a call does, from elsewhere.
  // One through a pointer is not aimed, and may not find that by %rsp.
  size_t call_like(const Instruction& call);
  size_t jump();
  size_t branch_unless_carry();
  size_t branch_like(const Instruction& instruction);
  void aim(size_t place, uint64_t target);
  void align();

 private:
  enum class Width { k32, k64 };

  void put(std::initializer_list<unsigned> bytes);
  void put_word(uint64_t value) { ByteWriter(bytes_).fixed(static_cast<uint32_t>(value)); }
  size_t put_distance();
  // An instruction with a one-byte opcode and a memory operand, up to its immediate.
  void put_with_memory(unsigned opcode, Width width, unsigned field, const Address& address);

  void load_address(Register to, Width width, const Address& address);
  void rotate_right(Register which, unsigned bits);
  void set_byte(const Address& low_address);
  void save(Register which, int slot);
  void restore(Register which, int slot);
  // Sets byte number (address >> bits) of a table.
  void set_entry(uint64_t table, const Address& address, Width width, unsigned bits,
                 RegisterSet live);

  const uint64_t address_;
  Bytes bytes_;
  size_t mark_instructions_ = 0;
};

// The offset that leads from the end of an instruction to `target`. Throws kRefused if too far.
int32_t distance(uint64_t instruction_end, uint64_t target);

}  // namespace tickrec::marks
