#pragma once

#include "rerun/trial/patch_method.hpp"

namespace tickrec::rerun {

// A copy of a world, in which a patch's Lua functions have taken the places of the old ones.
struct SwappedWorld {
  std::vector<Obstacle> obstacles;  // If there is one, the rest is of no use.
  Snapshot snapshot;
  std::vector<std::string> notes;
  std::vector<std::string> started_afresh;
};

// Any asset that the patch edits and that cannot be swapped in is an obstacle.
SwappedWorld swap_scripts_in(const Snapshot& base, const Occasion& occasion);

}  // namespace tickrec::rerun
