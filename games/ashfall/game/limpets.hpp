#pragma once

#include "game/world.hpp"

namespace ashfall {

// Returns false if the vehicle already carries one, or none is left.
bool attach_limpet(World& world, int seat);

// Makes the vehicle's limpet harmless, if it has one.
void remove_limpet(World& world, Vehicle& vehicle);

// Wrecks each vehicle whose limpet's fuse has run out.
void detonate_limpets(World& world);

}  // namespace ashfall
