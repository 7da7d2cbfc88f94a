#include "game/projectiles.hpp"

#include "game/enemies.hpp"
#include "game/vehicles.hpp"

namespace ashfall {
namespace {

constexpr float kShellSpeed = 1.6F;
constexpr uint16_t kShellRangeSteps = 16;
constexpr uint16_t kShellDamage = 20;
constexpr float kAcidSpeed = 0.6F;
constexpr uint16_t kAcidRangeSteps = 28;
constexpr uint16_t kAcidDamage = 2;
constexpr float kHitRadiusCells = 1.2F;

void launch(World& world, const Projectile& projectile) {
  if (world.projectiles.size() < kMaxProjectiles) world.projectiles.push_back(projectile);
}

// These return whether the projectile struck something.

bool strike_enemy(World& world, const EnemyGrid& grid, const Projectile& shell) {
  int target = kNone;
  grid.each_near(shell.position, kHitRadiusCells, [&](int slot) { target = slot; });
  if (target != kNone) hit_enemy(world, target, shell.shooter, kShellDamage);
  return target != kNone;
}

bool strike_vehicle(World& world, const Projectile& acid) {
  for (Vehicle& vehicle : world.vehicles) {
    if (!vehicle.driving() || distance(vehicle.position, acid.position) > kHitRadiusCells) continue;
    damage_vehicle(world, vehicle, kAcidDamage, WreckCause::kEnemies);
    return true;
  }
  return false;
}

bool strike(World& world, const EnemyGrid& grid, const Projectile& projectile) {
  const bool is_shell = projectile.shooter != kNone;
  if (world.terrain.at(projectile.position).blocked()) {
    if (is_shell) world.terrain.damage(projectile.position, kShellDamage);
    return true;
  }
  return is_shell ? strike_enemy(world, grid, projectile) : strike_vehicle(world, projectile);
}

}  // namespace

void fire_shell(World& world, int seat, float angle) {
  launch(world, {.position = world.vehicles[seat].position,
                 .velocity = direction(angle) * kShellSpeed,
                 .range_steps = kShellRangeSteps,
                 .shooter = int16_t(seat)});
}

void spit_acid(World& world, Vec2 from, float angle) {
  launch(world, {.position = from,
                 .velocity = direction(angle) * kAcidSpeed,
                 .range_steps = kAcidRangeSteps});
}

void fly_projectiles(World& world, const EnemyGrid& grid) {
  for (Projectile& projectile : world.projectiles) {
    projectile.position = projectile.position + projectile.velocity;
    --projectile.range_steps;
    if (strike(world, grid, projectile)) projectile.range_steps = 0;
  }
  std::erase_if(world.projectiles, [](const Projectile& spent) { return spent.range_steps == 0; });
}

}  // namespace ashfall
