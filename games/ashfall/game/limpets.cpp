#include "game/limpets.hpp"

#include <algorithm>

#include "game/vehicles.hpp"

namespace ashfall {

constexpr uint32_t kFuseSteps = 150 * kStepsPerSecond;

bool attach_limpet(World& world, int seat) {
  Vehicle& vehicle = world.vehicles[seat];
  const auto spare = std::ranges::find(world.limpets, false, &Limpet::armed);
  if (vehicle.limpet != kNone || spare == world.limpets.end()) return false;
  *spare = {.armed = true, .seat = int16_t(seat), .detonates_at = world.now + kFuseSteps};
  vehicle.limpet = int16_t(spare - world.limpets.begin());
  return true;
}

void remove_limpet(World& world, Vehicle& vehicle) {
  if (vehicle.limpet == kNone) return;
  world.limpets[vehicle.limpet].armed = false;
  vehicle.limpet = kNone;
}

void detonate_limpets(World& world) {
  for (Limpet& limpet : world.limpets) {
    if (!limpet.armed || world.now < limpet.detonates_at) continue;
    limpet.armed = false;
    damage_vehicle(world, world.vehicles[limpet.seat], kVehicleHealth, WreckCause::kLimpet);
  }
}

}  // namespace ashfall
