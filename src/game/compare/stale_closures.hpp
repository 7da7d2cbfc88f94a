#pragma once

#include <set>

#include "game/types/lua_state.hpp"

namespace tickrec::types {

// Reloading a script replaces its functions, but not the closures that they have made, such as a
// timer's callback or a coroutine's body. This finds one that would go on as the old script had it.
class StaleClosures {
 public:
  // The patched world was handed over, so an object that both have is at one address.
  StaleClosures(const WorldView& original, const WorldView& patched)
      : original_(original), patched_(patched) {}

  // For each place in which both worlds have a Lua function.
  void note(lua::Value original, lua::Value patched);
  // As a clause, if there is one.
  std::optional<std::string> find() const;

 private:
  const lua::Reader original_;
  const lua::Reader patched_;
  std::vector<lua::Value> kept_;
  // Of the functions that were replaced, and of those within them.
  std::set<uint64_t> old_code_;
  std::set<uint64_t> new_code_;
  std::set<uint64_t> old_variables_;  // The cells of locals that the script has made again.
};

}  // namespace tickrec::types
