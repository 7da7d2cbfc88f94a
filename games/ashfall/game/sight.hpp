#pragma once

#include "game/enemy_grid.hpp"
#include "game/world.hpp"

namespace ashfall {

// Sends each player what they can see of the world.
void send_views(const World& world, const EnemyGrid& grid);

}  // namespace ashfall
