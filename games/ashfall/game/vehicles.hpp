#pragma once

#include "game/world.hpp"

namespace ashfall {

constexpr uint16_t kVehicleHealth = 200;

// Null if the client has no seat.
Vehicle* vehicle_of(World& world, uint32_t client);

// Gives the client the first free seat. It does nothing if the room is full.
void join(World& world, uint32_t client);
void leave(World& world, uint32_t client);

// Applies each driver's latest input, and counts the beacons passed.
void drive_vehicles(World& world);

void damage_vehicle(World& world, Vehicle& vehicle, uint16_t damage, WreckCause cause);

}  // namespace ashfall
