// Gives the live functions of a world's Lua 5.4 states the bodies that a patch's scripts have.
// Nothing runs: no top level, no hook and no code of the game's. What is new goes in the world's
// reserve, so the game goes on to get the addresses that it would have got. Each function keeps the
// address of its prototype.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "state/types/program.hpp"

namespace tickrec::scripts {

// Why a patch's assets cannot be swapped in (rule 22).
struct Obstacle {
  enum class Reason : uint8_t {
    kNotAScript,       // A changed asset is no Lua script that the world has loaded as it stands.
    kDoesNotCompile,   // The patch's does not.
    kTopLevel,         // It changes what a script does as it loads.
    kNewState,         // It adds a variable, and `afresh` was not given.
    kLostVariable,     // A live function needs a variable that the world has not kept.
    kRemovedFunction,  // The world keeps a function that has no sure counterpart.
    kSuspendedCall,    // A coroutine waits at a place that has no sure counterpart.
    kMemory,           // Lua's memory cannot take the change.
  };

  Reason reason;
  std::string clause;  // Such as "the patch changes the top level of rules.lua, at line 12".
  std::string asset;   // Empty if it is none in particular. Both are safe for a terminal.

  auto operator<=>(const Obstacle&) const = default;
};

// Such as "script_top_level". They are part of the JSON output, so they never change.
std::string_view name_of(Obstacle::Reason reason);
// In sentences.
std::string_view advice_on(Obstacle::Reason reason);

struct Swap {
  std::vector<Obstacle> obstacles;  // If there is one, the world is as it was.
  std::vector<std::string> notes;   // Such as "on_step (rules.lua:12) has its new body".
  std::set<std::string> new_state;  // The variables that start afresh.
};

// By name. They are views of the program's file.
using Assets = std::map<std::string, BytesView>;
Assets assets_of(const types::Program& program);
// Whether the patch edits or removes an asset.
bool changes_assets(const types::Program& original, const types::Program& patched);

// `world` is all of a world of `original`'s between two steps, in place or as a copy. The result
// depends on nothing else. Throws kDamaged if a Lua state in it is.
Swap swap_scripts(std::span<char> world, const types::Program& original,
                  const types::Program& patched, bool afresh);
// The same, for scripts that come from elsewhere than a build. With `ignores_numerals`, a top level
// may have other numbers, which is for retune() to carry out.
Swap swap_scripts(std::span<char> world, const types::Program& program, const Assets& original,
                  const Assets& patched, bool afresh, bool ignores_numerals = false);

}  // namespace tickrec::scripts
