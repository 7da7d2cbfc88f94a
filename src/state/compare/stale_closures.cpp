#include "state/compare/stale_closures.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.hpp"

namespace tickrec::types {

void StaleClosures::note(lua::Value original, lua::Value patched) {
  patched_functions_.insert(patched);
  old_functions_.insert(original);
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

void StaleClosures::note_place(std::string_view name, bool is_key, lua::Value original,
                               lua::Value patched) {
  if (original == patched) {
    kept_as_[original].emplace(is_key ? name : "");
    return;
  }
  if (!name.empty()) renewed_places_.emplace(name);
  const bool is_changed = original_.code_hash(original) != patched_.code_hash(patched);
  (is_changed ? changed_as_ : renewed_as_)[original].emplace(name);
}

void StaleClosures::note_new(lua::Value patched) {
  if (patched.sort != lua::Sort::kFunction || !patched_functions_.insert(patched).second) return;
  for (const lua::Variable& variable : patched_.upvalues(patched)) note_new(variable.value);
}

void StaleClosures::note_key(lua::Value original) {
  if (original.sort == lua::Sort::kFunction) keys_.insert(original);
}

const std::map<uint64_t, lua::Assignments>& StaleClosures::old_assignments() const {
  if (!old_assignments_.empty()) return old_assignments_;
  for (const lua::Value function : old_functions_) {
    const auto [known, is_new] = old_assignments_.try_emplace(original_.code_hash(function));
    if (is_new) known->second = lua::assignments_of(original_.prototype(function));
  }
  return old_assignments_;
}

// Not if each function that assigns to a key that keeps it names another place to take it from.
// What the script's top level assigns shows in a new room.
bool StaleClosures::may_be_from_changed_place(lua::Value closure) const {
  const auto changed = changed_as_.find(closure);
  if (changed == changed_as_.end()) return false;
  const auto kept = kept_as_.find(closure);
  if (!renewed_as_.contains(closure) || kept == kept_as_.end() || kept->second.contains(""))
    return true;
  // A place is known only by its name, which a table that passes the function on may have too.
  std::set<std::string> keys = kept->second;
  for (size_t known = 0; known < keys.size();) {
    known = keys.size();
    for (const auto& [code, assignments] : old_assignments()) {
      for (const auto& [key, sources] : assignments.sources) {
        if (!key.empty() && !keys.contains(key)) continue;
        for (const std::string& source : sources) {
          if (changed->second.contains(source) || !renewed_places_.contains(source)) return true;
          keys.insert(source);
        }
      }
    }
  }
  return false;
}

// Whether edited code gives such a test of an old function a value that no name follows there, as
// the old code did not.
bool StaleClosures::gives_a_test_new_values(const lua::Assignments& edited,
                                            const Names& names) const {
  const auto is_new = [&](const lua::Argument& argument) {
    return std::ranges::none_of(old_assignments(), [&](const auto& old) {
      return old.second.arguments.contains(argument);
    });
  };
  for (const lua::Value function : old_functions_) {
    const auto known = names.find(function);
    if (known == names.end() ||
        !old_assignments().at(original_.code_hash(function)).has_nameless_test)
      continue;
    for (const lua::Argument& argument : edited.arguments) {
      const bool is_nameless = argument.table.name.empty() || argument.table.depth > 0;
      if (is_nameless && known->second.contains(argument.callee) && is_new(argument)) return true;
    }
  }
  return false;
}

std::set<std::string> StaleClosures::identified_names(const Names& functions) const {
  std::set<std::string> names;
  std::set<std::string> passed;
  std::set<uint64_t> traced;
  bool has_tests = false;
  for (const lua::Value function : patched_functions_) {
    const uint64_t code = patched_.code_hash(function);
    if (!traced.insert(code).second) continue;
    lua::Assignments found = lua::assignments_of(patched_.prototype(function));
    has_tests = has_tests || found.has_nameless_test;
    // No reload of the original tries edited code, so such a test there may be of any function. An
    // empty name says so.
    if (!old_assignments().contains(code) &&
        (found.has_nameless_test || gives_a_test_new_values(found, functions)))
      names.emplace();
    names.merge(found.identified);
    for (const lua::Argument& argument : found.arguments) passed.insert(argument.table.name);
  }
  // Anywhere, it may be of any argument.
  passed.erase("");
  if (has_tests) names.merge(passed);
  return names;
}

std::optional<std::string> StaleClosures::find(const Names& names) const {
  if (replaced_.empty()) return std::nullopt;
  std::optional<std::set<std::string>> identified;
  const auto is_identified = [&](lua::Value closure) {
    if (!identified) identified = identified_names(names);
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
    if (may_be_from_changed_place(closure)) {
      return fmt::format(
          "the world keeps the old script's {}, and may have it from where the patch puts other "
          "code",
          name());
    }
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
