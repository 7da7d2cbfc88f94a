#pragma once

#include "game/world.hpp"

namespace ashfall {

// Everything that enters the world from outside comes through here.
void apply(World& world, const tickrec_action& action);

}  // namespace ashfall
