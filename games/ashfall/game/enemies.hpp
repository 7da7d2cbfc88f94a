#pragma once

#include "game/world.hpp"

namespace ashfall {

struct SpeciesTraits {
  uint16_t health;
  float speed;  // In cells a step, on a road.
  float reach;  // How close it comes to its prey.
};

const SpeciesTraits& traits_of(Species species);

// Each enemy reconsiders its goal now and then, moves towards it, and attacks what it can reach.
void move_enemies(World& world);

// A shell from `seat` strikes the enemy in `slot`.
void hit_enemy(World& world, int slot, int seat, uint16_t damage);

}  // namespace ashfall
