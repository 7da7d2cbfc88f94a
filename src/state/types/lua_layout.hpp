// How Lua 5.4 lays out its objects on x86-64. Every pointer is an address in the game's memory.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace tickrec::types::lua::layout {

// An object has one of these. A value that leads to an object has kCollectable added.
enum Tag : uint8_t {
  kNil = 0x00,
  kEmpty = 0x10,  // A table's nil.
  kFalse = 0x01,
  kTrue = 0x11,
  kLightUserdata = 0x02,
  kInteger = 0x03,
  kFloat = 0x13,
  kShortString = 0x04,
  kLongString = 0x14,
  kTable = 0x05,
  kClosure = 0x06,
  kCFunction = 0x16,
  kCClosure = 0x26,
  kUserdata = 0x07,
  kThread = 0x08,
  kCell = 0x09,
  kPrototype = 0x0a,
  kCollectable = 0x40,
};

struct Value {
  uint64_t bits = 0;
  uint8_t tag = kNil;
  uint8_t others[7] = {};  // In a table's node or on a stack, these belong to that.

  static Value of(Tag object_tag, uint64_t object) {
    return {object, static_cast<uint8_t>(object_tag | kCollectable)};
  }
  bool is(Tag object_tag) const { return tag == (object_tag | kCollectable); }
  bool is_nil() const { return (tag & 0x0f) == kNil; }
  bool is_collectable() const { return (tag & kCollectable) != 0; }
};

// Starts every object.
struct [[gnu::packed]] Header {
  static constexpr uint8_t kAge = 0x07, kWhites = 0x18, kBlack = 0x20;
  static constexpr uint8_t kFirstOldAge = 2;

  uint64_t next = 0;
  Tag tag = kNil;
  uint8_t marks = 0;
};

// Its bytes follow, and then a zero.
struct String {
  static constexpr size_t kLongestShort = 40;

  Header header;
  uint8_t extra = 0;
  uint8_t short_length = 0;
  uint32_t hash = 0;
  uint64_t long_length_or_next = 0;  // A short one is in a chain of those with its hash.
};

struct Table {
  static constexpr uint8_t kAbsentMetamethods = 0x3f, kLimitIsNoSize = 0x80;

  Header header;
  uint8_t flags;
  uint8_t log2_nodes;
  uint32_t limit;
  uint64_t array, nodes, last_free, metatable, next_grey;

  uint64_t array_length() const {
    return (flags & kLimitIsNoSize) != 0 && limit > 0 ? std::bit_ceil<uint64_t>(limit) : limit;
  }
};

struct Node {
  uint64_t bits = 0;
  uint8_t tag = kEmpty;
  uint8_t key_tag = kNil;
  uint16_t unused = 0;
  int32_t next = 0;  // Counted from this one.
  uint64_t key_bits = 0;

  Value key() const { return {key_bits, key_tag}; }
  Value value() const { return {bits, tag}; }
};

// Its upvalues follow: the address of a Cell each, or for a C closure a Value each.
struct Closure {
  Header header;
  uint8_t upvalue_count = 0;
  uint8_t unused[5] = {};
  uint64_t next_grey = 0;
  uint64_t code = 0;  // A Prototype, or a C function.
};

// A variable that closures share.
struct Cell {
  Header header;
  uint8_t unused[6] = {};
  uint64_t place = 0;  // On a stack while its function runs, and then `closed`.
  Value closed;
};

struct Prototype {
  struct Upvalue {
    uint64_t name = 0;
    uint8_t is_register = 0, index = 0, kind = 0;
    uint8_t unused[5] = {};
  };
  struct Local {
    uint64_t name;
    uint32_t begin, end;
  };
  static constexpr size_t kAbsoluteLineBytes = 8;

  Header header;
  uint8_t parameters = 0, is_vararg = 0, registers = 0;
  uint8_t unused[3] = {};
  uint32_t upvalue_count = 0, constant_count = 0, instruction_count = 0, line_count = 0;
  uint32_t inner_count = 0, local_count = 0, absolute_line_count = 0;
  int32_t first_line = 0, last_line = 0;
  uint32_t unused_too = 0;
  uint64_t constants = 0, instructions = 0, inner = 0, upvalues = 0;
  uint64_t lines = 0, absolute_lines = 0, locals = 0, source = 0, next_grey = 0;

  // Lua makes none such. A swap of scripts does, as the last inner one of each new body.
  bool is_keeper() const { return instruction_count == 0; }
};

// Its Values follow, and then its bytes. If it has no Values, it has no `next_grey` either.
struct Userdata {
  Header header;
  uint16_t value_count;
  uint64_t size, metatable, next_grey;
};

struct Thread {
  static constexpr uint8_t kYielded = 1;
  static constexpr size_t kBytes = 200;  // The main one is followed by its State.

  Header header;
  uint8_t status;
  uint64_t top, state, call, stack_end, stack, open_cells, to_close, next_grey;
};

struct Call {
  static constexpr size_t kBytes = 64;

  uint64_t function, top, previous, next, next_instruction;
  uint32_t trap, extra_arguments;
};

// What a state's threads share. The first releases of 5.4 agree only as far as the registry.
struct State {
  static constexpr uint8_t kLastMarkingPhase = 2;

  uint64_t allocator, allocator_data, bytes, debt, estimate, last_atomic;
  uint64_t string_chains;
  uint32_t string_count, chain_count;
  Value registry, nil;
  uint32_t seed;
  uint8_t white, phase, is_generational, stops_emergencies, minor_multiplier, major_multiplier;
  uint8_t is_stopped, is_in_emergency, pause, step_multiplier, step_size;
  uint64_t objects, sweep, with_finalisers, grey, grey_again, weak, ephemerons, all_weak;
  uint64_t to_finalise, fixed, generations[7], with_open_cells, panic, main_thread;
  uint64_t out_of_memory_text, metamethod_names[25], metatables[9];
};

static_assert(sizeof(String) == 24 && sizeof(Node) == 24 && sizeof(Closure) == 32 &&
              sizeof(Cell) == 40 && sizeof(Prototype) == 128 &&
              offsetof(State, main_thread) == 264);

// An instruction. Only these operations matter here.
enum class Operation : uint8_t {
  kMove = 0,
  kLoadConstant = 3,
  kGetUpvalue = 9,
  kSetUpvalue = 10,
  kGetFromUpvalue = 11,
  kGetField = 14,
  kSetInUpvalue = 15,
  kSetEntry = 16,
  kSetElement = 17,
  kSetField = 18,
  kGetMethod = 20,
  kFirstWithConstant = 22,  // From here to the next, each calculates with one.
  kLastWithConstant = 31,
  kMetamethodWithConstant = 48,
  kToBeClosed = 55,
  kJump = 56,
  kEqualsConstant = 60,
  kCall = 68,
  kTailCall = 69,
  kNextNumber = 73,
  kStartNumbers = 74,
  kStartItems = 75,
  kNextItem = 77,
  kClosure = 79,
};

struct Instruction {
  uint32_t bits;

  Operation operation() const { return static_cast<Operation>(bits & 0x7f); }
  uint32_t a() const { return bits >> 7 & 0xff; }
  uint32_t b() const { return bits >> 16 & 0xff; }
  uint32_t c() const { return bits >> 24; }
  bool has_constant() const { return (bits >> 15 & 1) != 0; }  // In place of the register c().
  uint32_t wide_b() const { return bits >> 15; }
  bool operator==(const Instruction&) const = default;
};

}  // namespace tickrec::types::lua::layout
