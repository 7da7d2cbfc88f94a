#pragma once

#include "state/scripts/world_editor.hpp"

namespace tickrec::scripts {

// For a rebase, since it is a guess (rule 23). `before` and `after` are two builds' new rooms. Each
// Lua number that they start differently, and that `world` still has as in the first, becomes as in
// the second. Returns how many did.
size_t retune(WorldEditor& world, const types::WorldView& before, const types::WorldView& after);

}  // namespace tickrec::scripts
