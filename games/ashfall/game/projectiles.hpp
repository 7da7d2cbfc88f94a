#pragma once

#include "game/enemy_grid.hpp"
#include "game/world.hpp"

namespace ashfall {

void fire_shell(World& world, int seat, float angle);
void spit_acid(World& world, Vec2 from, float angle);

// Moves every projectile. Shells strike enemies and break rock; acid strikes vehicles.
void fly_projectiles(World& world, const EnemyGrid& grid);

}  // namespace ashfall
