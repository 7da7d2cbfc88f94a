#include "game/compare/new_variables.hpp"

#include <algorithm>

#include "base/text.hpp"

namespace tickrec::types {

// By way of upvalues too, since a local function that the patch renames has no counterpart.
std::set<std::string> NewVariables::originals_keys() const {
  std::set<std::string> keys;
  std::set<lua::Value> seen;
  for (std::vector<lua::Value> waiting = originals_functions_; !waiting.empty();) {
    const lua::Value value = waiting.back();
    waiting.pop_back();
    if (value.sort != lua::Sort::kFunction || !seen.insert(value).second) continue;
    keys.merge(original_.assigned_by(value).keys);
    for (const lua::Variable& upvalue : original_.upvalues(value)) waiting.push_back(upvalue.value);
  }
  return keys;
}

std::set<std::string> NewVariables::find() const {
  std::vector<lua::Variable> variables = noted_;
  std::set<lua::Value> seen = old_objects_;
  for (size_t i = 0; i < variables.size(); ++i) {
    const lua::Value value = variables[i].value;
    if (value.sort == lua::Sort::kFunction && seen.insert(value).second)
      std::ranges::move(patched_.upvalues(value), std::back_inserter(variables));
  }
  lua::Assigned assigned;
  for (const lua::Value object : seen) {
    if (object.sort != lua::Sort::kFunction) continue;
    auto [upvalues, keys] = patched_.assigned_by(object);
    assigned.upvalues.merge(upvalues);
    assigned.keys.merge(keys);
  }
  for (const std::string& key : originals_keys()) assigned.keys.erase(key);

  std::set<std::string> names;
  for (const std::string& key : assigned.keys) names.insert("the Lua key " + printable(key));
  for (const auto& [name, value, cell] : variables) {
    if (old_cells_.contains(cell)) continue;
    const bool is_new_object = value.is_object() && !old_objects_.contains(value);
    if (assigned.upvalues.contains(name) || (!value.is_function() && (cell == 0 || is_new_object)))
      names.insert(printable(name));
  }
  return names;
}

}  // namespace tickrec::types
