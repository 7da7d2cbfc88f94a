#include "state/compare/new_variables.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "base/text.hpp"
#include "state/types/lua_assignments.hpp"

namespace tickrec::types {

std::optional<std::string> NewVariables::set_key_of_script() const {
  for (const std::string& key : set_keys_) {
    if (possible_keys_[kPatched].contains(key)) return "the Lua key " + printable(key);
  }
  return std::nullopt;
}

std::set<std::string> NewVariables::take_set_keys() {
  std::set<std::string> names;
  for (const std::string& key : std::exchange(set_keys_, {})) {
    const auto spells_it = [&](Side side) {
      const elf::Section* constants = programs_[side]->file().section(".rodata");
      return possible_keys_[side].contains(key) ||
             (constants != nullptr && constants->data.find(key + '\0') != BytesView::npos);
    };
    if (spells_it(kPatched) && !spells_it(kOriginal)) names.insert("the Lua key " + printable(key));
  }
  return names;
}

// A table that a global leads to is the same one in any function. Any other is known only within
// one function, so there only that function's old version can vouch for a key.
std::set<std::string> NewVariables::new_keys(const std::set<lua::Value>& functions) {
  std::vector<lua::Value> waiting;
  std::multimap<lua::Value, lua::Value> old_versions;
  for (const auto& [original, patched] : versions_) {
    waiting.push_back(original);
    old_versions.emplace(patched, original);
  }
  // By way of upvalues too, since a local function that the patch renames has no counterpart.
  std::map<uint64_t, lua::Assignments> old_code;
  std::set<uint64_t> shared_slots;
  for (std::set<lua::Value> seen; !waiting.empty();) {
    const lua::Value value = waiting.back();
    waiting.pop_back();
    if (value.sort != lua::Sort::kFunction || !seen.insert(value).second) continue;
    for (const lua::Variable& upvalue : original_.upvalues(value)) waiting.push_back(upvalue.value);
    const auto [code, is_new] = old_code.try_emplace(original_.code_hash(value));
    if (!is_new) continue;
    code->second = lua::assignments_of(original_.prototype(value));
    possible_keys_[kOriginal].merge(code->second.possible_keys);
    shared_slots.insert(code->second.shared_slots.begin(), code->second.shared_slots.end());
  }

  std::set<std::string> names;
  for (const lua::Value function : functions) {
    if (old_code.contains(patched_.code_hash(function))) continue;
    const auto [first, end] = old_versions.equal_range(function);
    lua::Assignments assignments = lua::assignments_of(patched_.prototype(function));
    possible_keys_[kPatched].merge(assignments.possible_keys);
    for (const auto& [slot, name] : assignments.keys) {
      const auto has_slot = [&](const auto& version) {
        return old_code.at(original_.code_hash(version.second)).own_slots.contains(slot);
      };
      if (!shared_slots.contains(slot) && (first == end || !std::all_of(first, end, has_slot)))
        names.insert(name ? "the Lua key " + printable(*name)
                          : "a Lua key that is computed by the " +
                                printable(std::get<std::string>(patched_.scalar(function))));
    }
  }
  return names;
}

std::set<std::string> NewVariables::find() {
  std::vector<lua::Variable> variables = noted_;
  std::set<lua::Value> seen = old_objects_;
  for (size_t i = 0; i < variables.size(); ++i) {
    const lua::Value value = variables[i].value;
    if (value.sort == lua::Sort::kFunction && seen.insert(value).second)
      std::ranges::move(patched_.upvalues(value), std::back_inserter(variables));
  }
  std::erase_if(seen, [](lua::Value object) { return object.sort != lua::Sort::kFunction; });
  std::set<std::string> assigned;
  std::set<uint64_t> read;
  for (const lua::Value function : seen) {
    if (read.insert(patched_.code_hash(function)).second)
      assigned.merge(lua::assignments_of(patched_.prototype(function)).upvalues);
  }

  std::set<std::string> names = new_keys(seen);
  for (const auto& [name, value, cell] : variables) {
    if (old_cells_.contains(cell)) continue;
    const bool is_new_object = value.is_object() && !old_objects_.contains(value);
    if (assigned.contains(name) || (!value.is_function() && (cell == 0 || is_new_object)))
      names.insert(printable(name));
  }
  return names;
}

}  // namespace tickrec::types
