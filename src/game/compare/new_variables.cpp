#include "game/compare/new_variables.hpp"

#include <algorithm>

#include "base/text.hpp"

namespace tickrec::types {

std::set<std::string> NewVariables::find() const {
  if (noted_.empty()) return {};
  std::vector<lua::Variable> variables = noted_;
  std::set<lua::Value> seen = old_objects_;
  for (size_t i = 0; i < variables.size(); ++i) {
    const lua::Value value = variables[i].value;
    if (value.sort == lua::Sort::kFunction && seen.insert(value).second)
      std::ranges::move(patched_.upvalues(value), std::back_inserter(variables));
  }
  std::set<std::string> assigned;
  for (const lua::Value object : seen) {
    if (object.sort == lua::Sort::kFunction) assigned.merge(patched_.assigned_upvalues(object));
  }

  std::set<std::string> names;
  for (const auto& [name, value, cell] : variables) {
    if (old_cells_.contains(cell)) continue;
    const bool is_new_object = value.is_object() && !old_objects_.contains(value);
    if (assigned.contains(name) || (!value.is_function() && (cell == 0 || is_new_object)))
      names.insert(printable(name));
  }
  return names;
}

}  // namespace tickrec::types
