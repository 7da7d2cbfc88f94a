#pragma once

#include <map>
#include <optional>
#include <set>

#include "game/types/lua_state.hpp"

namespace tickrec::types::lua {

// What a function assigns to, with the functions that it can make.
//
// A slot is a key of a table. Its number comes from how the code gets the two, such as "the field
// `mood` of an element of the first argument", so it stays the same if locals are renamed or other
// code is added.
struct Assignments {
  std::set<std::string> upvalues;
  // Those that it spells out, by the name of their table: "door.open", or "_ENV.score" of a global.
  std::set<std::string> named_keys;
  // The names of the tables that it assigns to by an index or a computed key.
  std::set<std::string> indexed_tables;
  // The slots in which it may put a key that was not there, with the name if it spells that out.
  std::map<uint64_t, std::optional<std::string>> keys;
  // The slots that it assigns to, or computes with and so expects. A shared one is of a table that
  // globals or upvalues lead to, and has the same number in any function.
  std::set<uint64_t> own_slots;
  std::set<uint64_t> shared_slots;
  // The constant texts that it assigns to as keys, or has as values, which other code may use so.
  std::set<std::string> possible_keys;
};

// Throws kDamaged.
Assignments assignments_of(const Prototype& function);

}  // namespace tickrec::types::lua
