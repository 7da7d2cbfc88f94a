// Goes through a function's instructions once, with a description of each register for its value.
#include "state/types/lua_assignments.hpp"

#include <algorithm>
#include <deque>

#include "base/error.hpp"
#include "state/types/fingerprint.hpp"

namespace tickrec::types::lua {
namespace {

// The numbers of Lua 5.4's opcodes. Those left out load a literal, write no register, or lie
// within a range.
enum Opcode : uint8_t {
  kMove = 0,
  kLoadInteger = 1,
  kLoadConstant = 3,
  kLoadNil = 8,
  kGetUpvalue = 9,
  kSetUpvalue = 10,
  kGetOfUpvalue = 11,
  kGetComputed = 12,
  kGetIndex = 13,
  kGetField = 14,
  kSetOfUpvalue = 15,
  kSetComputed = 16,
  kSetIndex = 17,
  kSetField = 18,
  kNewTable = 19,
  kGetMethod = 20,
  kFirstWithConstant = 22,  // Arithmetic. Just before and after these, it is with an integer.
  kLastWithConstant = 31,
  kFirstWithRegister = 34,
  kLastWithRegister = 45,
  kNegate = 49,
  kLength = 52,
  kConcatenate = 53,
  kJump = 56,
  kEqual = 57,
  kLess = 58,
  kLessOrEqual = 59,
  kFirstOrderWithInteger = 62,
  kLastOrderWithInteger = 65,
  kTestAndSet = 67,
  kCall = 68,
  kTailCall = 69,
  kStartCount = 74,
  kStartIteration = 75,
  kClosure = 79,
  kVarargs = 80,
};

// Each sort of loop keeps so many registers for itself, before its variables.
constexpr size_t kCountRegisters = 3, kIterationRegisters = 4;

constexpr uint64_t kOutermost = 0;  // The place of the function that is asked about.

struct Instruction {
  explicit Instruction(uint32_t bits)
      : opcode(bits & 0x7f),
        a(bits >> 7 & 0xff),
        b(bits >> 16 & 0xff),
        c(bits >> 24),
        c_is_constant((bits >> 15 & 1) != 0),
        wide(bits >> 15),
        jump(static_cast<int64_t>(bits >> 7) - 0xff'ffff) {}

  size_t opcode, a, b, c;
  bool c_is_constant;
  size_t wide;
  int64_t jump;
};

// How the code has come by a value.
struct Origin {
  uint64_t exact = 0;
  // Leaves out which element of a table it is, and a call's arguments.
  uint64_t rough = 0;
  bool is_shared = false;
  bool is_nil = false;
  bool is_number = false;
  bool is_literal = false;           // A constant, or a table that is made there.
  std::optional<std::string> text;   // If it is a constant one.
  uint64_t slot = 0;                 // That it was read from.
  std::set<uint64_t> computed_from;  // Slots that would have raised an error if they were empty.
  TableRoute route;                  // For an iterator, that of its table.
  std::string inner;                 // Stands for the name of a function that this code makes.

  std::string name() const { return route.depth == 0 ? route.name : ""; }
  std::string as_callee() const { return inner.empty() ? name() : inner; }
};

Origin simple(uint64_t sort, uint64_t number, bool is_shared = true) {
  const uint64_t hash = mix(mix(0, sort), number);
  return {hash, hash, is_shared};
}

Origin of_constant(const Scalar& constant) {
  Origin origin = simple(kLoadConstant, std::hash<Scalar>()(constant));
  origin.is_literal = true;
  origin.is_nil = std::holds_alternative<std::monostate>(constant);
  if (const auto* text = std::get_if<std::string>(&constant)) origin.text = *text;
  return origin;
}

Origin combined(uint64_t sort, const Origin& one, const Origin& other) {
  Origin both{mix(mix(sort, one.exact), other.exact), mix(mix(sort, one.rough), other.rough),
              one.is_shared && other.is_shared};
  both.computed_from = one.computed_from;
  both.computed_from.insert(other.computed_from.begin(), other.computed_from.end());
  return both;
}

uint64_t slot_of(const Origin& table, const Origin& key) { return mix(table.rough, key.exact); }

TableRoute element_of(TableRoute table) {
  ++table.depth;
  return table;
}

Origin entry_of(const Origin& table, const Origin& key) {
  const std::string owner = table.name() == "_ENV" ? "" : table.name();
  return {
      .exact = mix(table.exact, key.exact),
      .rough = mix(table.rough, key.text ? key.exact : 0),
      .is_shared = table.is_shared && key.is_shared,
      .slot = slot_of(table, key),
      .route = key.text ? TableRoute{.name = *key.text, .owner = owner} : element_of(table.route)};
}

Origin upvalue_named(const std::string& name) {
  Origin origin = simple(kGetUpvalue, std::hash<std::string>()(name));
  origin.route.name = name;
  return origin;
}

// No name in a script starts so.
std::string name_of_inner(uint64_t place) { return '#' + std::to_string(place); }

template <typename T>
const T& checked(const std::vector<T>& all, size_t index) {
  if (index >= all.size()) fail(Cause::kDamaged, "a Lua function is damaged");
  return all[index];
}

class Tracer {
 public:
  // `place` tells this function from the others within the outermost.
  Tracer(const Prototype& function, std::vector<Origin> upvalues, uint64_t place,
         Assignments& found)
      : function_(function), upvalues_(std::move(upvalues)), place_(place), found_(found) {}

  void trace() {
    for (size_t position = 0; position < function_.instructions.size(); ++position) {
      for (Registers& other : jumps_[position]) merge(std::move(other));
      jumps_.erase(position);
      const Instruction next(function_.instructions[position]);
      if (next.opcode == kJump && next.jump > 0)
        jumps_[position + 1 + next.jump].push_back(registers_);
      if (next.opcode <= kGetMethod) {
        trace_access(next);
      } else if (next.opcode <= kLastOrderWithInteger) {
        trace_arithmetic(next);
      } else {
        trace_control(next);
      }
    }
    for (const auto& [one, other] : equality_tests_) note_equality_test(one, other);
  }

 private:
  using Registers = std::deque<Origin>;  // It grows while one is being assigned.

  Origin parameter(size_t index) const {
    Origin origin = simple(place_, index, false);
    origin.route.parameter = index;
    if (place_ != kOutermost) origin.route.inner = name_of_inner(place_);
    return origin;
  }
  Origin& at(size_t index) {
    while (registers_.size() <= index) registers_.push_back(parameter(registers_.size()));
    return registers_[index];
  }
  Origin get(size_t index) { return at(index); }
  Origin constant(size_t index) const { return of_constant(checked(function_.constants, index)); }
  static Origin integer(size_t value) {
    Origin origin = simple(kLoadInteger, value);
    origin.is_number = true;
    return origin;
  }

  void merge(Registers other) {
    while (other.size() < registers_.size()) other.push_back(parameter(other.size()));
    for (size_t i = 0; i < other.size(); ++i) {
      if (other[i].exact == at(i).exact) continue;
      at(i) = combined(kJump, other[i], at(i));
      at(i).computed_from.clear();
    }
  }

  void note_slot(uint64_t slot, bool is_shared) {
    (is_shared ? found_.shared_slots : found_.own_slots).insert(slot);
  }

  void note_possible_key(const Origin& origin) {
    if (origin.text) found_.possible_keys.insert(*origin.text);
  }

  void note_equality_test(const Origin& one, const Origin& other) {
    if (no_functions_.contains(one.exact) || no_functions_.contains(other.exact)) return;
    if (one.name().empty() && other.name().empty()) found_.has_nameless_test = true;
    note_identified(one);
    note_identified(other);
  }

  Origin note_identified(Origin origin) {
    if (!origin.name().empty()) found_.identified.insert(origin.name());
    return origin;
  }

  void store(const Origin& table, const Origin& key, const Origin& value) {
    note_identified(key);
    if (table.route.is_known()) found_.writes.insert({table.route, key.text});
    if (key.text == value.name()) found_.aliased.insert(*key.text);
    if (!key.is_number && !value.is_number && !value.is_literal)
      found_.sources[key.text.value_or("")].insert(value.name());
    if (value.is_nil) return;
    note_possible_key(key);
    note_possible_key(value);
    const uint64_t slot = slot_of(table, key);
    note_slot(slot, table.is_shared && key.is_shared);
    if (!value.computed_from.contains(slot)) found_.keys.emplace(slot, key.text);
  }

  // For a value that must not be nil.
  Origin operand(size_t index) {
    Origin origin = get(index);
    no_functions_.insert(origin.exact);
    if (origin.slot == 0) return origin;
    note_slot(origin.slot, origin.is_shared);
    origin.computed_from.insert(origin.slot);
    return origin;
  }

  void trace_access(const Instruction& next) {
    const auto [opcode, a, b, c, c_is_constant, wide, jump] = next;
    const auto last = [&] { return next.c_is_constant ? constant(next.c) : get(next.c); };
    switch (opcode) {
      case kMove:
        at(a) = get(b);
        return;
      case kLoadConstant:
        at(a) = constant(wide);
        return note_possible_key(at(a));
      case kLoadNil:
        for (size_t i = a; i <= a + b; ++i) at(i) = of_constant({});
        return;
      case kGetUpvalue:
        at(a) = checked(upvalues_, b);
        return;
      case kSetUpvalue:
        found_.upvalues.insert(checked(function_.upvalues, b).name);
        return;
      case kGetOfUpvalue:
        at(a) = entry_of(checked(upvalues_, b), constant(c));
        return;
      case kGetComputed:
        at(a) = entry_of(operand(b), note_identified(get(c)));
        return;
      case kGetIndex:
        at(a) = entry_of(operand(b), integer(c));
        return;
      case kGetField:
        at(a) = entry_of(operand(b), constant(c));
        return;
      case kGetMethod: {
        const Origin method = entry_of(operand(b), last());
        at(a + 1) = get(b);
        at(a) = method;
        return;
      }
      case kSetOfUpvalue:
        return store(checked(upvalues_, a), constant(b), last());
      case kSetComputed:
        return store(operand(a), get(b), last());
      case kSetIndex:
        return store(operand(a), integer(b), last());
      case kSetField:
        return store(operand(a), constant(b), last());
      case kNewTable:
        at(a) = simple(mix(place_, kNewTable), tables_++, false);
        at(a).is_literal = true;
        return;
      default:
        at(a) = simple(opcode, wide);
        at(a).is_number = opcode == kLoadInteger;
        no_functions_.insert(at(a).exact);
    }
  }

  void trace_arithmetic(const Instruction& next) {
    const auto [opcode, a, b, c, c_is_constant, wide, jump] = next;
    if (opcode <= kLastWithRegister) {
      const bool has_constant = opcode >= kFirstWithConstant && opcode <= kLastWithConstant;
      at(a) = combined(opcode, operand(b),
                       opcode >= kFirstWithRegister ? operand(c)
                       : has_constant               ? constant(c)
                                                    : integer(c));
      at(a).is_number = true;
    } else if (opcode >= kNegate && opcode <= kLength) {
      at(a) = combined(opcode, opcode == kNegate || opcode == kLength ? operand(b) : get(b),
                       integer(0));
    } else if (opcode == kConcatenate) {
      for (size_t i = 1; i < b; ++i) at(a) = combined(opcode, operand(a), operand(a + i));
    } else if (opcode == kEqual) {
      equality_tests_.emplace_back(get(a), get(b));
    } else if (opcode == kLess || opcode == kLessOrEqual) {
      operand(a);
      operand(b);
    } else if (opcode >= kFirstOrderWithInteger) {
      operand(a);
    }
    if (opcode <= kLastWithRegister || (opcode >= kNegate && opcode <= kConcatenate))
      no_functions_.insert(at(a).exact);
  }

  // `count` includes the function. What it returns goes to the registers from `first` on.
  void trace_call(size_t function, size_t count, size_t first, size_t results) {
    const Origin callee = get(function);
    if (callee.exact == entry_of(upvalue_named("_ENV"), of_constant(std::string("rawset"))).exact)
      store(get(function + 1), get(function + 2), get(function + 3));
    if (callee.name() == "rawequal")
      equality_tests_.emplace_back(get(function + 1), get(function + 2));
    Origin result = callee;
    for (size_t i = 1; i < count; ++i) result = combined(kCall, result, get(function + i));
    // As table.remove() and ipairs() do, it may give a part of its first argument.
    result.rough = mix(callee.rough, count > 1 ? get(function + 1).rough : 0);
    const bool iterates = callee.name() == "pairs" || callee.name() == "ipairs";
    const TableRoute iterated = iterates ? get(function + 1).route : TableRoute();
    for (size_t i = 0; i < results; ++i) at(first + i) = combined(kCall, result, integer(i));
    at(first).route = iterated;
  }

  // `call` starts with the function.
  void note_arguments(std::vector<Origin> call) {
    while (call.size() > 1 && (call[0].name() == "pcall" || call[0].name() == "xpcall")) {
      if (call.size() > 2 && call[0].name() == "xpcall") call.erase(call.begin() + 2);
      call.erase(call.begin());
    }
    using enum Argument::If;
    const auto note = [&](const std::string& callee, size_t position, const TableRoute& table,
                          Argument::If condition = kAlways) {
      if (callee.empty() || !table.is_known()) return;
      found_.arguments.insert(
          {callee, position, table, condition, condition != kAlways ? call[0].name() : ""});
    };
    for (size_t i = 1; i < call.size(); ++i) {
      const TableRoute& table = call[i].route;
      note(call[0].as_callee(), i - 1, table);
      if (call[0].route.parameter && call[0].route.depth == 0 && table.parameter && table.depth > 0)
        found_.passed_elements.insert(i - 1);
      // A callback gets a table or its element, and then any further arguments. With none of those,
      // the element may come after its key.
      for (size_t other = 1; other < call.size(); ++other) {
        const std::string callback = other != i ? call[other].as_callee() : "";
        if (other < i) {
          note(callback, i - other - 1, table, kItPassesNoElements);
          note(callback, i - other, table);
          note(callback, i - other + 1, table, kItPassesKeys);
          if (other > 1) continue;
        }
        note(callback, other < i ? i - 2 : 0, table);
        note(callback, 0, element_of(table));
        note(callback, 1, element_of(table),
             std::max(i, other) + 1 == call.size() ? kAlways : kItPassesKeys);
      }
    }
  }

  void trace_control(const Instruction& next) {
    const auto [opcode, a, b, c, c_is_constant, wide, jump] = next;
    if (opcode == kTestAndSet) {
      at(a) = get(b);
    } else if (opcode == kCall || opcode == kTailCall) {
      // With no count, the arguments end with all that the last call returned.
      const size_t count = b > 0 ? b : std::max(last_call_, a) - a + 1;
      std::vector<Origin> call;
      for (size_t i = 0; i < count; ++i) call.push_back(get(a + i));
      note_arguments(std::move(call));
      trace_call(a, count, a, std::max<size_t>(c, 2) - 1);
      last_call_ = a;
    } else if (opcode == kStartCount) {
      at(a + kCountRegisters) = combined(opcode, get(a), get(a + 1));
      at(a + kCountRegisters).is_number = true;
      no_functions_.insert(at(a + kCountRegisters).exact);
    } else if (opcode == kStartIteration) {
      // A generic loop seldom has more variables.
      const TableRoute table = get(get(a).name() == "next" ? a + 1 : a).route;
      trace_call(a, 2, a + kIterationRegisters, 4);
      at(a + kIterationRegisters + 1).route = element_of(table);
    } else if (opcode == kVarargs) {
      for (size_t i = 0; i + 1 < std::max<size_t>(c, 2); ++i)
        at(a + i) = simple(mix(place_, opcode), i, false);
      last_call_ = a;
    } else if (opcode == kClosure) {
      const Prototype& inner = checked(function_.inner, wide);
      at(a) = simple(mix(place_, opcode), wide, false);
      at(a).inner = name_of_inner(at(a).exact);
      std::vector<Origin> captured;
      for (const Prototype::Upvalue& upvalue : inner.upvalues)
        captured.push_back(upvalue.is_register ? get(upvalue.index)
                                               : checked(upvalues_, upvalue.index));
      Tracer(inner, std::move(captured), at(a).exact, found_).trace();
    }
  }

  const Prototype& function_;
  const std::vector<Origin> upvalues_;
  const uint64_t place_;
  Assignments& found_;
  Registers registers_;
  std::map<size_t, std::vector<Registers>> jumps_;  // By where they go.
  std::vector<std::pair<Origin, Origin>> equality_tests_;
  std::set<uint64_t> no_functions_;  // What it computes, computes with or indexes.
  uint64_t tables_ = 0;
  size_t last_call_ = 0;
};

}  // namespace

Assignments assignments_of(const Prototype& function) {
  std::vector<Origin> upvalues;
  upvalues.reserve(function.upvalues.size());
  for (const Prototype::Upvalue& upvalue : function.upvalues)
    upvalues.push_back(upvalue_named(upvalue.name));
  Assignments found;
  Tracer(function, std::move(upvalues), kOutermost, found).trace();
  return found;
}

}  // namespace tickrec::types::lua
