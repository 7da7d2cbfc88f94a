#pragma once

#include <set>
#include <string>
#include <vector>

#include "game/types/lua_state.hpp"

namespace tickrec::types {

// Finds the state that a reloaded script has and the old one had not, such as a new counter. It is
// told of the patched world's values as a comparison first meets them.
class NewVariables {
 public:
  explicit NewVariables(const WorldView& patched) : patched_(patched) {}

  // These have a counterpart in the original.
  void note_old_object(lua::Value object) { old_objects_.insert(object); }
  void note_old_cell(uint64_t cell) { old_cells_.insert(cell); }
  // These have none. A table's entry has no cell.
  void note(lua::Variable variable) { noted_.push_back(std::move(variable)); }

  // Their names. Only code, and a local that no function assigns to, is known to be constant.
  std::set<std::string> find() const;

 private:
  lua::Reader patched_;
  std::set<lua::Value> old_objects_;
  std::set<uint64_t> old_cells_;
  std::vector<lua::Variable> noted_;
};

}  // namespace tickrec::types
