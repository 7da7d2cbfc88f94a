#pragma once

#include <map>
#include <unordered_map>

#include "state/compare/changes.hpp"
#include "state/types/both.hpp"
#include "state/types/lua_state.hpp"

namespace tickrec::types {

// After a swap of scripts, two worlds may go on to have the same bytes but for Lua's code and what
// its calls leave behind. This shows that far sooner than a walk of their values.
class SwapComparison {
 public:
  // Just after the swap: whatever differs now is the patch itself.
  explicit SwapComparison(Both<WorldView> worlds);

  // For each step in turn. `states` are the main threads. False says nothing.
  bool are_alike(const std::optional<Changes>& changes, const std::set<Both<uint64_t>>& states);

 private:
  using Words = std::map<uint64_t, Both<uint64_t>>;  // By address.

  void look_at(Change change);
  void survey(const std::set<Both<uint64_t>>& states);
  bool are_explained() const;
  bool is_in_new_code(uint64_t address, uint64_t payload) const;
  bool are_one(lua::Value ours, lua::Value theirs) const;
  bool have_alike_calls(lua::Value thread) const;

  Both<WorldView> worlds_;
  Words differing_;
  Words swapped_;
  std::set<Both<uint64_t>> moved_closures_;
  // From the last survey of all Lua's objects, which is made only if these explain too little.
  std::unordered_map<uint64_t, uint64_t> threads_by_block_;
  Words links_;
};

}  // namespace tickrec::types
