#pragma once

#include "game/world.hpp"

namespace ashfall {

// Places the nests beside the road, and fills the map with their first broods.
void dig_nests(World& world);

// Runs the spawn timers. A nest whose timer ends hatches one enemy, if a slot is free.
void hatch_enemies(World& world);

}  // namespace ashfall
