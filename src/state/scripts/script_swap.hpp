#pragma once

#include "state/scripts/live_objects.hpp"
#include "state/scripts/origins.hpp"
#include "state/scripts/revision.hpp"
#include "state/scripts/swap.hpp"

namespace tickrec::scripts {

// Swaps one script in the Lua state at `state`, where `origins` are its live prototypes. It adds to
// `result`. If that gains an obstacle, the world is fit for nothing but undo_all(). Throws kRefused
// if the world has no room.
void swap_script(WorldEditor& world, uint64_t state, const Revision& revision,
                 const Origins::Functions& origins, bool afresh, Swap& result);

}  // namespace tickrec::scripts
