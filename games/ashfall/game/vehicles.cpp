#include "game/vehicles.hpp"

#include <algorithm>

#include "game/limpets.hpp"
#include "game/projectiles.hpp"

namespace ashfall {
namespace {

constexpr float kThrust = 0.04F;
constexpr float kDrag = 0.07F;
constexpr float kTurnPerStep = 0.16F;
constexpr float kSlopePull = 0.0006F;
constexpr float kBeaconCells = 6;
constexpr uint16_t kGunReloadSteps = 5;
constexpr uint16_t kRespawnSteps = 3 * kStepsPerSecond;
constexpr uint16_t kBeaconScore = 25;

Vehicle* find_vehicle(World& world, uint32_t client) {
  const auto found = std::ranges::find(world.vehicles, client, &Vehicle::client);
  return found == world.vehicles.end() ? nullptr : &*found;
}

// At the last beacon passed, facing the next.
void put_on_road(World& world, Vehicle& vehicle) {
  const Vec2 start = world.terrain.beacons[(vehicle.next_beacon + kBeacons - 1) % kBeacons];
  const Vec2 offset{world.random.signed_unit(), world.random.signed_unit()};
  vehicle.position = start + offset * 4;
  vehicle.heading = angle_of(world.terrain.beacons[vehicle.next_beacon] - start);
  vehicle.speed = 0;
  vehicle.health = kVehicleHealth;
  vehicle.wrecked_by = WreckCause::kNone;
}

void roll(const Terrain& terrain, Vehicle& vehicle) {
  vehicle.heading = wrap_angle(vehicle.heading + kTurnPerStep * vehicle.input.steer / 127);
  const Vec2 forward = direction(vehicle.heading);
  const Cell& here = terrain.at(vehicle.position);
  const int climb = terrain.at(vehicle.position + forward).height - here.height;
  vehicle.speed += kThrust * vehicle.input.throttle / 127 - kSlopePull * climb * vehicle.speed;
  vehicle.speed *= 1 - kDrag - here.ash_depth / 1024.0F;
  vehicle.position = terrain.slide(vehicle.position, forward * vehicle.speed);
}

void shoot(World& world, int seat) {
  Vehicle& vehicle = world.vehicles[seat];
  if (vehicle.reload_steps > 0) --vehicle.reload_steps;
  if (vehicle.reload_steps > 0 || vehicle.input.fire == 0) return;
  vehicle.reload_steps = kGunReloadSteps;
  fire_shell(world, seat, unpack_angle(vehicle.input.aim) + 0.02F * world.random.signed_unit());
}

void pit_stop(World& world, Vehicle& vehicle) {
  remove_limpet(world, vehicle);
  vehicle.health = kVehicleHealth;
  vehicle.score += kBeaconScore;
  vehicle.next_beacon = (vehicle.next_beacon + 1) % kBeacons;
}

}  // namespace

Vehicle* vehicle_of(World& world, uint32_t client) {
  return client == 0 ? nullptr : find_vehicle(world, client);
}

void join(World& world, uint32_t client) {
  Vehicle* vehicle = find_vehicle(world, 0);
  if (vehicle == nullptr || find_vehicle(world, client) != nullptr) return;
  vehicle->client = client;
  vehicle->next_beacon = (vehicle - world.vehicles.data()) % kBeacons;
  put_on_road(world, *vehicle);
}

void leave(World& world, uint32_t client) {
  Vehicle* vehicle = vehicle_of(world, client);
  if (vehicle == nullptr) return;
  *vehicle = Vehicle{};
}

void drive_vehicles(World& world) {
  for (int seat = 0; seat < kSeats; ++seat) {
    Vehicle& vehicle = world.vehicles[seat];
    if (vehicle.respawn_steps == 1) put_on_road(world, vehicle);
    if (vehicle.respawn_steps > 0) --vehicle.respawn_steps;
    if (!vehicle.driving()) continue;
    roll(world.terrain, vehicle);
    shoot(world, seat);
    if (distance(vehicle.position, world.terrain.beacons[vehicle.next_beacon]) < kBeaconCells)
      pit_stop(world, vehicle);
  }
}

void damage_vehicle(World& world, Vehicle& vehicle, uint16_t damage, WreckCause cause) {
  if (!vehicle.driving()) return;
  vehicle.health -= std::min(vehicle.health, damage);
  if (vehicle.health > 0) return;
  remove_limpet(world, vehicle);
  vehicle.wrecked_by = cause;
  vehicle.respawn_steps = kRespawnSteps;
}

}  // namespace ashfall
