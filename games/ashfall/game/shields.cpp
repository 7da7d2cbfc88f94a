#include "game/shields.hpp"

#include <algorithm>

namespace ashfall {
namespace {

constexpr uint16_t kShieldSteps = 45;
constexpr uint32_t kShieldRestSteps = 5 * kStepsPerSecond;  // From one shield to the next.
constexpr uint16_t kWardenReloadSteps = kStepsPerSecond;
constexpr float kWardenReachCells = 14;

void fade_shield(const Weather& weather, Enemy& enemy) {
  // Flying ash wears a shield down twice as fast.
  const uint16_t wear = weather.storm ? 2 : 1;
  if (enemy.shield_steps > 0) enemy.shield_steps -= wear;
}

void cast_shields(World& world, const EnemyGrid& grid, Enemy& warden) {
  warden.reload_steps = kWardenReloadSteps;
  grid.each_near(warden.position, kWardenReachCells, [&](int slot) {
    Enemy& enemy = world.enemies[slot];
    const bool rested = enemy.shielded_at == 0 || world.now >= enemy.shielded_at + kShieldRestSteps;
    if (enemy.shield_steps > 0 || !rested) return;
    enemy.shield_steps = kShieldSteps;
    enemy.shielded_at = world.now;
  });
}

}  // namespace

void update_shields(World& world, const EnemyGrid& grid) {
  for (Enemy& enemy : world.enemies)
    if (enemy.alive()) fade_shield(world.weather, enemy);
  for (Enemy& enemy : world.enemies)
    if (enemy.species == Species::kWarden && enemy.reload_steps == 0)
      cast_shields(world, grid, enemy);
}

}  // namespace ashfall
