#include "game/instrument/assembler.hpp"

#include <bit>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "game/runtime/cards.hpp"

namespace tickrec::marks {
namespace {

constexpr int64_t kRedZoneBytes = 128;  // A function may keep anything there.
constexpr unsigned kPush = 0x50, kPop = 0x58, kPushByte = 0x6a, kCall = 0xe8;

using namespace game::cards;

constexpr unsigned kThreadPrefix = 0x64;      // %fs
constexpr unsigned kLowAddressPrefix = 0x67;  // Only the low 32 bits of the address count.
// glibc keeps two words here in each thread's header, and has used neither since version 2.10.
constexpr int64_t kSpareWordsOffset = 0x38;
constexpr uint64_t kAlignmentBytes = 16;

constexpr unsigned mod_rm(unsigned mode, unsigned field, unsigned operand) {
  return mode << 6 | (field & 7) << 3 | (operand & 7);
}
constexpr unsigned is_high(unsigned number) { return number >> 3 & 1; }

}  // namespace

int32_t distance(uint64_t instruction_end, uint64_t target) {
  const auto offset = static_cast<int64_t>(target - instruction_end);
  if (!std::in_range<int32_t>(offset)) fail(Cause::kRefused, "{:#x} is out of reach", target);
  return static_cast<int32_t>(offset);
}

void Assembler::mark(const Address& address, RegisterSet live) {
  if (address.registers() != 0)
    return set_entry(kTableAddress, address, Width::k32, kCardBits, live);
  set_byte({.offset = static_cast<int64_t>(card_address(address.offset))});
}

void Assembler::mark_repeated(uint16_t element_bytes) {
  save(kRcx, 1);
  load_address(kR11, Width::k32, {.base = kRdi});
  rotate_right(kR11, kCardBits);
  load_address(kRcx, Width::k64, {.index = kRcx, .scale = static_cast<uint8_t>(element_bytes)});
  rotate_right(kRcx, kCardBits);
  load_address(kRcx, Width::k32, {.base = kRcx, .offset = 1});
  const uint64_t again = here();
  set_byte({.base = kR11, .index = kRcx, .offset = kTableAddress - 1});
  put({0xe2, static_cast<unsigned>(again - (here() + 2))});  // loop
  restore(kRcx, 1);
  restore(kR11, 0);
}

void Assembler::keep_scratch() { save(kR11, 0); }

void Assembler::mark_unseen() { set_byte({.offset = kUnseenAddress}); }

void Assembler::mark_unseen_for_good() { set_byte({.offset = kUnseenForGoodAddress}); }

void Assembler::check_stack(RegisterSet live) {
  set_entry(kStacksAddress, {.base = kRsp, .offset = kStackBias}, Width::k64, 32, live);
}

void Assembler::set_entry(uint64_t table, const Address& address, Width width, unsigned bits,
                          RegisterSet live) {
  const auto dead = static_cast<Register>(std::countr_one<RegisterSet>(live | set_of(kRsp)));
  const Register scratch = dead != kNoRegister ? dead : kR11;
  load_address(scratch, width, address);
  rotate_right(scratch, bits);  // Unlike a shift, it leaves the flags alone.
  set_byte({.base = scratch, .offset = static_cast<int64_t>(table)});
  if (dead == kNoRegister) restore(scratch, 0);
}

void Assembler::copy(const Instruction& instruction) {
  const size_t start = bytes_.size();
  bytes_ += instruction.bytes;
  if (instruction.operand_at == 0) return;
  const int32_t offset = distance(here(), instruction.operand_target);
  std::memcpy(&bytes_[start + instruction.operand_at], &offset, sizeof offset);
}

Assembler::Call Assembler::call_with(uint64_t function, uint8_t number,
                                     const std::vector<Register>& registers) {
  const auto move_stack = [&](int64_t bytes) {
    load_address(kRsp, Width::k64, {.base = kRsp, .offset = bytes});
  };
  const auto put_with_register = [&](unsigned opcode, Register which) {
    if (is_high(which) != 0) put({0x41});
    put({opcode + (which & 7U)});
  };
  move_stack(-kRedZoneBytes);
  for (const Register which : std::views::reverse(registers)) put_with_register(kPush, which);
  put({kPushByte, number, kCall});
  aim(put_distance(), function);
  const Call call{here(), static_cast<int32_t>(kRedZoneBytes + 8 * (registers.size() + 1))};
  move_stack(sizeof(uint64_t));
  for (const Register which : registers) put_with_register(kPop, which);
  move_stack(kRedZoneBytes);
  return call;
}

void Assembler::call_as_if_at(uint64_t function, uint64_t place) {
  load_address(kRsp, Width::k64, {.base = kRsp, .offset = -kRedZoneBytes});
  put({kPush, 0x48, 0x8d, 0x05});  // lea OFFSET(%rip), %rax
  aim(put_distance(), place);
  put({kCall});
  aim(put_distance(), function);
  put({kPop});
  load_address(kRsp, Width::k64, {.base = kRsp, .offset = kRedZoneBytes});
}

size_t Assembler::call_like(const Instruction& call) {
  put({0xff, 0x35});  // A push of the word after the jump.
  const size_t word = put_distance();
  if (call.target != 0) {
    jump();
  } else {
    copy(call);
    bytes_[word + call.mod_rm_at] ^= mod_rm(0, 2 ^ 4, 0);  // From `call` to `jmp`.
  }
  const size_t place = bytes_.size();
  aim(word, here());
  ByteWriter(bytes_).fixed(call.end());
  return place;
}

size_t Assembler::branch_unless_carry() {
  put({0x0f, 0x83});
  return put_distance();
}

size_t Assembler::jump() {
  put({0xe9});
  return put_distance();
}

size_t Assembler::branch_like(const Instruction& instruction) {
  // `loop` and `jrcxz` have only a short form, which here leads past a short jump to a long one.
  if (instruction.opcode >= 0xe0) {
    bytes_ += instruction.bytes.substr(0, instruction.bytes.size() - 1);
    put({2, 0xeb, 5});
    return jump();
  }
  put({0x0f, 0x80U | (instruction.opcode & 0xf)});
  return put_distance();
}

size_t Assembler::put_distance() {
  put_word(0);
  return bytes_.size();
}

void Assembler::aim(size_t place, uint64_t target) {
  const int32_t offset = distance(address_ + place, target);
  std::memcpy(&bytes_[place - sizeof offset], &offset, sizeof offset);
}

// With `nop` instructions that prefixes make up to four bytes long.
void Assembler::align() {
  while (here() % kAlignmentBytes != 0) {
    bytes_.append(std::min<size_t>(-here() % kAlignmentBytes, 4) - 1, '\x66');
    put({0x90});
  }
}

void Assembler::put(std::initializer_list<unsigned> bytes) {
  for (const unsigned byte : bytes) bytes_ += static_cast<char>(byte);
}

void Assembler::put_with_memory(unsigned opcode, Width width, unsigned field,
                                const Address& address) {
  ++mark_instructions_;
  const unsigned rex = (width == Width::k64 ? 8 : 0) | is_high(field) << 2 |
                       is_high(address.index) << 1 | is_high(address.base);
  if (rex != 0) put({0x40 | rex});
  const bool has_base = address.base != kNoRegister;
  const bool is_near = has_base && std::in_range<int8_t>(address.offset);
  const unsigned mode = !has_base ? 0 : is_near ? 1 : 2;
  if (has_base && address.index == kNoRegister && (address.base & 7) != kRsp) {
    put({opcode, mod_rm(mode, field, address.base)});
  } else {  // In the second byte, %rsp stands for no index and %rbp for no base.
    put({opcode, mod_rm(mode, field, kRsp),
         mod_rm(std::countr_zero(address.scale),
                address.index == kNoRegister ? kRsp : address.index,
                has_base ? address.base : kRbp)});
  }
  is_near ? put({static_cast<unsigned>(address.offset)}) : put_word(address.offset);
}

void Assembler::load_address(Register to, Width width, const Address& address) {
  put_with_memory(0x8d, width, to, address);
}

// rorx, on all 64 bits.
void Assembler::rotate_right(Register which, unsigned bits) {
  ++mark_instructions_;
  put({0xc4, is_high(which) != 0 ? 0x43U : 0xe3U, 0xfb, 0xf0, mod_rm(3, which, which), bits});
}

void Assembler::set_byte(const Address& low_address) {
  put({kLowAddressPrefix});
  put_with_memory(0xc6, Width::k32, 0, low_address);
  put({1});
}

void Assembler::save(Register which, int slot) {
  put({kThreadPrefix});
  put_with_memory(0x89, Width::k64, which, {.offset = kSpareWordsOffset + 8L * slot});
}

void Assembler::restore(Register which, int slot) {
  put({kThreadPrefix});
  put_with_memory(0x8b, Width::k64, which, {.offset = kSpareWordsOffset + 8L * slot});
}

}  // namespace tickrec::marks
