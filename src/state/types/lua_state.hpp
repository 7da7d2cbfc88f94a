// Reads the objects of Lua 5.4. Every read is checked, and throws kDamaged.
#pragma once

#include <functional>
#include <set>

#include "state/types/number.hpp"
#include "state/types/world_view.hpp"

namespace tickrec::types::lua {

enum class Sort : uint8_t {
  kNil,
  kBoolean,
  kInteger,
  kFloat,
  kString,
  kLightUserdata,
  kCFunction,
  // These are objects, which have an identity.
  kTable,
  kFunction,
  kCClosure,
  kUserdata,
  kThread,
};

struct Value {
  Sort sort = Sort::kNil;
  uint64_t bits = 0;  // A number's, or an address.

  bool is_object() const { return sort >= Sort::kTable; }
  bool is_function() const {
    return sort == Sort::kFunction || sort == Sort::kCClosure || sort == Sort::kCFunction;
  }
  auto operator<=>(const Value&) const = default;
};

struct Entry {
  Value key;
  Value value;
};

// An upvalue, or a local of a call in progress.
struct Variable {
  std::string name;
  Value value;
  uint64_t cell = 0;  // Where the value is kept.
};

// A call in progress.
struct Frame {
  Value function;
  uint64_t position = 0;  // In the function's instructions.
  std::vector<Variable> locals;
  std::vector<Variable> varargs;
  // What an expression has worked out so far, or a C function has on its stack.
  std::vector<Variable> temporaries;
};

// A block of the heap whose bytes only Lua lays out.
struct OwnBlock {
  uint64_t payload = 0;
  uint64_t thread = 0;  // If it is that one's stack, or the record of one of its calls.
  uint64_t link = 0;    // The word that chains an object for the collector, or a string to others.
};

class Reader {
 public:
  // Told of each range that is read and that may change while its object lives.
  using Watcher = std::function<void(uint64_t address, uint64_t size)>;

  explicit Reader(const WorldView& world, Watcher watcher = {})
      : world_(world), watcher_(std::move(watcher)) {}

  bool is_state(uint64_t address) const;
  // Whether an object of its sort is still there.
  bool is_live(Value object) const;
  Value value_at(uint64_t address) const;
  Value registry(uint64_t state) const;
  Value globals(uint64_t state) const;
  // The one that all strings share. Nil if there is none.
  Value metatable_of_strings(uint64_t state) const;
  bool is_main(uint64_t state) const;
  // What collectgarbage() has set for a main thread, in words.
  std::string collector(uint64_t state) const;

  // One of the collector's lists, newest first.
  std::vector<uint64_t> objects_from(uint64_t first) const;
  // For a main thread: in no order, and some twice. A userdata's is none.
  std::vector<OwnBlock> own_blocks(uint64_t state) const;
  // Its stack, and the records of its calls.
  std::vector<uint64_t> blocks_of(uint64_t thread) const;

  // The array's part first, in order. None has a nil value.
  std::vector<Entry> entries(Value table) const;
  Value metatable(Value table_or_userdata) const;
  std::string_view text(Value string) const;

  // Of a function, a C closure or a userdata.
  std::vector<Variable> upvalues(Value object) const;
  uint64_t c_function(Value closure) const;
  // Equal for functions that do the same, on whatever lines they are written.
  uint64_t code_hash(Value function) const;
  // Its own, and that of each function that it can make.
  std::multiset<uint64_t> code_hashes_within(Value function) const;
  uint64_t prototype(Value function) const;
  // The names of those of its upvalues that it, or a function that it can make, assigns to.
  std::set<std::string> assigned_upvalues(Value function) const;
  // The address and the size of a userdata's bytes.
  std::pair<uint64_t, uint64_t> memory(Value userdata) const;
  // As coroutine.status() says. The main thread never is.
  bool is_dead(Value thread) const;
  // Outermost first. A thread with no call in progress has one frame, of what is on its stack.
  std::vector<Frame> frames(Value thread) const;

  // A table is "table", and a function "function at rules:12".
  Scalar scalar(Value value) const;

 private:
  BytesView watched(uint64_t address, uint64_t size) const;
  std::string name_at(uint64_t address, uint64_t otherwise) const;
  uint64_t hash_prototype(uint64_t prototype, int depth, std::multiset<uint64_t>* all) const;
  std::set<uint32_t> assigned_indexes(uint64_t prototype, int depth) const;
  std::vector<Variable> cells(uint64_t begin, uint64_t end) const;
  uint64_t start_of(uint64_t call) const;
  Frame frame_of(uint64_t call, uint64_t end) const;

  WorldView world_;
  Watcher watcher_;
};

// Whether a block of the heap, which Lua allocated, is a userdata. It may hold any of a game's
// types.
bool is_userdata(const WorldView& world, uint64_t payload);

}  // namespace tickrec::types::lua
