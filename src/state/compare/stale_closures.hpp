#pragma once

#include <map>
#include <set>

#include "state/types/lua_assignments.hpp"

namespace tickrec::types {

// Reloading a script replaces its functions, but not the closures that they have made, such as a
// timer's callback or a coroutine's body. This finds one that would go on as the old script had it,
// or that would no longer be equal to the function that has replaced it elsewhere.
class StaleClosures {
 public:
  // The patched world was handed over, so an object that both have is at one address.
  StaleClosures(const WorldView& original, const WorldView& patched)
      : original_(original), patched_(patched) {}

  // For each place in which both worlds have a Lua function.
  void note(lua::Value original, lua::Value patched);
  // The same, by the name of the place. That is empty unless it is a variable, or a key that is a
  // text.
  void note_place(std::string_view name, bool is_key, lua::Value original, lua::Value patched);
  // For a value that only the patched world has.
  void note_new(lua::Value patched);
  void note_key(lua::Value original);
  // As a clause, if there is one. `names` are those under which the original has its functions.
  using Names = std::map<lua::Value, std::set<std::string>>;
  std::optional<std::string> find(const Names& names) const;

 private:
  bool gives_a_test_new_values(const lua::Assignments& edited, const Names& names) const;
  std::set<std::string> identified_names(const Names& functions) const;
  bool may_be_from_changed_place(lua::Value closure) const;
  const std::map<uint64_t, lua::Assignments>& old_assignments() const;  // By the hash of the code.

  const lua::Reader original_;
  const lua::Reader patched_;
  std::vector<lua::Value> kept_;
  std::set<lua::Value> replaced_;
  std::set<lua::Value> keys_;
  std::set<lua::Value> patched_functions_;
  // By each of `replaced_`: the code that it has, itself or within it, more often than any of its
  // successors has. Two functions may have the same code, and a slot may get another function.
  std::map<lua::Value, std::set<uint64_t>> lost_code_;
  std::set<lua::Value> old_functions_;
  mutable std::map<uint64_t, lua::Assignments> old_assignments_;
  // The places that had each function. They keep it, or have other code, or the same code anew.
  Names kept_as_, changed_as_, renewed_as_;
  std::set<std::string> renewed_places_;  // Of any function.
  std::set<uint64_t> old_variables_;      // The cells of locals that the script has made again.
};

}  // namespace tickrec::types
