#pragma once

#include "game/enemy_grid.hpp"
#include "game/world.hpp"

namespace ashfall {

// Shields fade, and wardens cast new ones. A shield lasts a second and a half at most.
void update_shields(World& world, const EnemyGrid& grid);

}  // namespace ashfall
