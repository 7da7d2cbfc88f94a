#pragma once

#include <set>
#include <string>
#include <vector>

#include "state/types/both.hpp"
#include "state/types/lua_state.hpp"

namespace tickrec::types {

// Finds the state that a reloaded script has and the old one had not, such as a new counter. It is
// told of values as a comparison first meets them.
class NewVariables {
 public:
  NewVariables(const WorldView& original, const WorldView& patched)
      : programs_{&original.program(), &patched.program()},
        original_(original),
        patched_(patched) {}

  void note_versions(Both<lua::Value> functions) { versions_.push_back(functions); }
  // These are the patched world's, and have a counterpart in the original.
  void note_old_object(lua::Value object) { old_objects_.insert(object); }
  void note_old_cell(uint64_t cell) { old_cells_.insert(cell); }
  // These have none. A table's entry has no cell.
  void note(lua::Variable variable) { noted_.push_back(std::move(variable)); }

  // Their names. Only code, and a local that no function assigns to, is known to be constant.
  // A key that only the new script gives to a table counts too, though none may have it yet.
  std::set<std::string> find();

  // Code that the patch leaves alone may set a key that the patch only names. That shows once a
  // table has it: the caller notes a key that only the patched world's table has.
  void note_set_key(std::string_view name) { set_keys_.emplace(name); }
  // After find(): one of them that a function which the patch changes spells out.
  std::optional<std::string> set_key_of_script() const;
  // After find(): those of them that only the patch spells out, in its script or its own code.
  std::set<std::string> take_set_keys();

 private:
  std::set<std::string> new_keys(const std::set<lua::Value>& functions);

  Both<const Program*> programs_;
  Both<std::set<std::string>> possible_keys_;  // Of each script.
  std::set<std::string> set_keys_;
  lua::Reader original_;
  lua::Reader patched_;
  std::vector<Both<lua::Value>> versions_;
  std::set<lua::Value> old_objects_;
  std::set<uint64_t> old_cells_;
  std::vector<lua::Variable> noted_;
};

}  // namespace tickrec::types
