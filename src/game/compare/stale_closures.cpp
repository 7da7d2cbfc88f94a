#include "game/compare/stale_closures.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.hpp"
#include "game/types/lua_assignments.hpp"

namespace tickrec::types {

void StaleClosures::note(lua::Value original, lua::Value patched) {
  patched_functions_.insert(patched);
  unedited_code_.insert(original_.code_hash(original));
  if (original == patched) return kept_.push_back(original);
  replaced_.insert(original);
  std::set<uint64_t> lost;
  std::ranges::set_difference(original_.code_hashes_within(original),
                              patched_.code_hashes_within(patched),
                              std::inserter(lost, lost.end()));
  std::erase_if(lost_code_.try_emplace(original, lost).first->second,
                [&](uint64_t code) { return !lost.contains(code); });
  // A table or a function that was made again is compared with its old self, wherever that is kept.
  for (const lua::Variable& variable : original_.upvalues(original)) {
    if (variable.value.sort <= lua::Sort::kString) old_variables_.insert(variable.cell);
  }
}

void StaleClosures::note_new(lua::Value patched) {
  if (patched.sort != lua::Sort::kFunction || !patched_functions_.insert(patched).second) return;
  for (const lua::Variable& variable : patched_.upvalues(patched)) note_new(variable.value);
}

void StaleClosures::note_key(lua::Value original) {
  if (original.sort == lua::Sort::kFunction) keys_.insert(original);
}

std::set<std::string> StaleClosures::identified_names() const {
  std::set<std::string> names;
  std::set<std::string> passed;
  std::set<uint64_t> traced;
  bool is_any = false;
  for (const lua::Value function : patched_functions_) {
    if (!traced.insert(patched_.code_hash(function)).second) continue;
    lua::Assignments found = lua::assignments_of(patched_.prototype(function));
    is_any = is_any || (found.identified.contains("") &&
                        !unedited_code_.contains(patched_.code_hash(function)));
    names.merge(found.identified);
    for (const lua::Argument& argument : found.arguments) passed.insert(argument.table.name);
  }
  // A test of two values that have no names may be of any argument. In edited code, which no
  // reload of the original tries, it may be of any function, and the empty name stays to say so.
  if (names.contains("")) names.merge(passed);
  if (!is_any) names.erase("");
  return names;
}

std::optional<std::string> StaleClosures::find(const Names& names) const {
  if (replaced_.empty()) return std::nullopt;
  std::optional<std::set<std::string>> identified;
  const auto is_identified = [&](lua::Value closure) {
    if (!identified) identified = identified_names();
    const auto known = names.find(closure);
    return keys_.contains(closure) || identified->contains("") ||
           (known != names.end() && std::ranges::any_of(known->second, [&](const auto& name) {
              return identified->contains(name);
            }));
  };
  std::set<uint64_t> all_lost;
  for (const auto& [function, lost] : lost_code_) all_lost.insert(lost.begin(), lost.end());
  for (const lua::Value closure : kept_) {
    const auto name = [&] { return printable(std::get<std::string>(original_.scalar(closure))); };
    const std::set<uint64_t>& lost =
        replaced_.contains(closure) ? lost_code_.at(closure) : all_lost;
    if (lost.contains(original_.code_hash(closure)))
      return fmt::format("the world keeps the old script's {}, which the patch edits", name());
    if (replaced_.contains(closure) && is_identified(closure)) {
      return fmt::format(
          "the world keeps the old script's {}, and may compare it with the reloaded one", name());
    }
    for (const lua::Variable& variable : original_.upvalues(closure)) {
      if (!old_variables_.contains(variable.cell)) continue;
      return fmt::format("the world keeps the old script's {}, which has its own copy of '{}'",
                         name(), printable(variable.name));
    }
  }
  return std::nullopt;
}

}  // namespace tickrec::types
