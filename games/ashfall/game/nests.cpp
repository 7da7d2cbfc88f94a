#include "game/nests.hpp"

#include <algorithm>

#include "game/enemies.hpp"

namespace ashfall {
namespace {

constexpr float kNestSpread = 40;
constexpr float kBroodSpread = 8;

// An open place near `centre` from which the beacon can be reached, or else `fallback`.
Vec2 open_place(World& world, Vec2 centre, float spread, int beacon, Vec2 fallback) {
  for (int attempt = 0; attempt < 20; ++attempt) {
    const Vec2 offset{world.random.signed_unit(), world.random.signed_unit()};
    const Vec2 place = centre + offset * spread;
    if (world.terrain.leads_to(beacon, place)) return place;
  }
  return fallback;
}

Species draw_species(Random& random) {
  const uint32_t percent = random.below(100);
  if (percent < 55) return Species::kCrawler;
  if (percent < 75) return Species::kSpitter;
  return percent < 90 ? Species::kWarden : Species::kSapper;
}

Enemy hatch(World& world, const Nest& nest) {
  Enemy enemy;
  enemy.position = open_place(world, nest.position, kBroodSpread, nest.beacon, nest.position);
  enemy.species = draw_species(world.random);
  enemy.health = traits_of(enemy.species).health;
  enemy.beacon = nest.beacon;
  enemy.burrows_at = world.now + world.random.between(40 * kStepsPerSecond, 80 * kStepsPerSecond);
  enemy.reload_steps = world.random.below(2 * kStepsPerSecond);
  return enemy;
}

}  // namespace

void dig_nests(World& world) {
  const auto& beacons = world.terrain.beacons;
  for (int i = 0; i < kNests; ++i) {
    Nest& nest = world.nests[i];
    nest.beacon = i % kBeacons;
    const Vec2 from = beacons[nest.beacon];
    const Vec2 to = beacons[(nest.beacon + 1) % kBeacons];
    const Vec2 roadside = from + (to - from) * (float(i) / kNests);
    nest.position = open_place(world, roadside, kNestSpread, nest.beacon, from);
    nest.spawn_steps = world.random.between(1, 3 * kStepsPerSecond);
  }
  for (int slot = 0; slot < kEnemySlots; ++slot)
    world.enemies[slot] = hatch(world, world.nests[slot % kNests]);
}

void hatch_enemies(World& world) {
  for (Nest& nest : world.nests) {
    if (--nest.spawn_steps > 0) continue;
    nest.spawn_steps = world.random.between(kStepsPerSecond, 3 * kStepsPerSecond);
    const auto free_slot = std::ranges::find(world.enemies, Species::kDead, &Enemy::species);
    if (free_slot != world.enemies.end()) *free_slot = hatch(world, nest);
  }
}

}  // namespace ashfall
