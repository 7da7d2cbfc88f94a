#pragma once

#include <map>
#include <optional>
#include <set>

#include "state/types/lua_state.hpp"

namespace tickrec::types::lua {

// How code gets a table: from an upvalue or a key with that name, or else as a parameter.
struct TableRoute {
  std::string name;
  std::optional<size_t> parameter;
  size_t depth = 0;   // How many times it then takes some element.
  std::string owner;  // The name of the table that has that key, if it has one.
  std::string inner;  // The function whose parameter it is, unless that is the outermost.

  bool is_known() const { return !name.empty() || parameter; }
  auto operator<=>(const TableRoute&) const = default;
};

struct Write {
  TableRoute table;
  std::optional<std::string> key;  // Nothing for an index or a computed one.

  auto operator<=>(const Write&) const = default;
};

struct Argument {
  std::string callee;  // A name, or what stands for that of an inner function.
  size_t position = 0;
  TableRoute table;
  // For a callback, it may depend on the function that is given it, such as `each`.
  enum class If : uint8_t { kAlways, kItPassesKeys, kItPassesNoElements };
  If condition = If::kAlways;
  std::string caller;

  auto operator<=>(const Argument&) const = default;
};

// What a function assigns to, with the functions that it can make.
//
// A slot is a key of a table. Its number comes from how the code gets the two, such as "the field
// `mood` of an element of the first argument", so it stays the same if locals are renamed or other
// code is added.
struct Assignments {
  std::set<std::string> upvalues;
  std::set<Write> writes;         // A global is a key of "_ENV".
  std::set<Argument> arguments;   // That it passes to functions, or that a callee may pass to them.
  std::set<std::string> aliased;  // The keys to which it assigns a value of the same name.
  // By key, the names of the values that it assigns, unless those are plainly no old functions. A
  // computed key that may be a text, or a value with no name, has an empty one.
  std::map<std::string, std::set<std::string>> sources;
  // The positions at which it passes an element of one parameter to another, which it calls.
  std::set<size_t> passed_elements;
  // The slots in which it may put a key that was not there, with the name if it spells that out.
  std::map<uint64_t, std::optional<std::string>> keys;
  // The slots that it assigns to, or computes with and so expects. A shared one is of a table that
  // globals or upvalues lead to, and has the same number in any function.
  std::set<uint64_t> own_slots;
  std::set<uint64_t> shared_slots;
  // The constant texts that it assigns to as keys, or has as values, which other code may use so.
  std::set<std::string> possible_keys;
  // The names of what may be functions whose identity matters: it tests them for equality, or uses
  // them as keys.
  std::set<std::string> identified;
  bool has_nameless_test = false;  // Of two values that have no names.
};

// Throws kDamaged.
Assignments assignments_of(const Prototype& function);

}  // namespace tickrec::types::lua
