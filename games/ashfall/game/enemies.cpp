#include "game/enemies.hpp"

#include <algorithm>

#include "game/limpets.hpp"
#include "game/projectiles.hpp"
#include "game/vehicles.hpp"

namespace ashfall {
namespace {

constexpr int kThinkEverySteps = 8;
constexpr float kSightCells = 22;
constexpr float kArrivedCells = 10;
constexpr uint16_t kBiteDamage = 1;
constexpr uint16_t kAttackReloadSteps = 40;
constexpr uint16_t kKillScore = 1;

int16_t nearest_seat(const World& world, Vec2 place) {
  int16_t nearest = kNone;
  float nearest_cells = kSightCells;
  for (int16_t seat = 0; seat < kSeats; ++seat) {
    const Vehicle& vehicle = world.vehicles[seat];
    if (!vehicle.driving() || distance(vehicle.position, place) >= nearest_cells) continue;
    nearest = seat;
    nearest_cells = distance(vehicle.position, place);
  }
  return nearest;
}

void choose_goal(const World& world, Enemy& enemy) {
  enemy.prey = nearest_seat(world, enemy.position);
  const bool wounded = enemy.health * 4 <= traits_of(enemy.species).health;
  if (enemy.prey != kNone) {
    enemy.goal = wounded ? Goal::kFlee : Goal::kHunt;
    return;
  }
  // They march around the ring against the rally, so that the two keep meeting.
  enemy.goal = Goal::kMarch;
  if (distance(enemy.position, world.terrain.beacons[enemy.beacon]) < kArrivedCells)
    enemy.beacon = (enemy.beacon + kBeacons - 1) % kBeacons;
}

void walk(World& world, Enemy& enemy, Vec2 way) {
  const Vec2 stagger{world.random.signed_unit(), world.random.signed_unit()};
  const float footing = 1 - world.terrain.at(enemy.position).ash_depth / 256.0F;
  const Vec2 move = (way + stagger * 0.4F) * (traits_of(enemy.species).speed * footing);
  enemy.position = world.terrain.slide(enemy.position, move);
  enemy.heading = angle_of(way);
}

void attack(World& world, Enemy& enemy) {
  Vehicle& prey = world.vehicles[enemy.prey];
  if (enemy.reload_steps > 0 || enemy.species == Species::kWarden) return;
  enemy.reload_steps = kAttackReloadSteps;
  if (enemy.species == Species::kCrawler) {
    damage_vehicle(world, prey, kBiteDamage, WreckCause::kEnemies);
  } else if (enemy.species == Species::kSpitter) {
    spit_acid(world, enemy.position, angle_of(prey.position - enemy.position));
  } else if (attach_limpet(world, enemy.prey)) {
    enemy.species = Species::kDead;
  }
}

void pursue_goal(World& world, Enemy& enemy) {
  if (enemy.goal == Goal::kMarch || !world.vehicles[enemy.prey].driving()) {
    walk(world, enemy, world.terrain.way_to(enemy.beacon, enemy.position));
    return;
  }
  const Vec2 to_prey = world.vehicles[enemy.prey].position - enemy.position;
  const Vec2 towards = to_prey * (1 / std::max(length(to_prey), 0.1F));
  if (enemy.goal == Goal::kFlee) {
    walk(world, enemy, towards * -1);
  } else if (length(to_prey) > traits_of(enemy.species).reach) {
    walk(world, enemy, towards);
  } else {
    attack(world, enemy);
  }
}

}  // namespace

const SpeciesTraits& traits_of(Species species) {
  static constexpr std::array<SpeciesTraits, 5> kTraits = {{
      {.health = 1, .speed = 0, .reach = 0},          // Dead
      {.health = 40, .speed = 0.24F, .reach = 2},     // Crawler
      {.health = 30, .speed = 0.18F, .reach = 12},    // Spitter
      {.health = 80, .speed = 0.18F, .reach = 9},     // Warden
      {.health = 30, .speed = 0.36F, .reach = 1.5F},  // Sapper
  }};
  return kTraits[size_t(species)];
}

void move_enemies(World& world) {
  for (int slot = 0; slot < kEnemySlots; ++slot) {
    Enemy& enemy = world.enemies[slot];
    if (world.now >= enemy.burrows_at) enemy.species = Species::kDead;
    if (!enemy.alive()) continue;
    if (enemy.reload_steps > 0) --enemy.reload_steps;
    if ((world.now + slot) % kThinkEverySteps == 0) choose_goal(world, enemy);
    pursue_goal(world, enemy);
  }
}

void hit_enemy(World& world, int slot, int seat, uint16_t damage) {
  Enemy& enemy = world.enemies[slot];
  const uint16_t dealt = enemy.shield_steps > 0 ? 0 : std::min(damage, enemy.health);
  world.hits.push_back({.enemy = uint16_t(slot), .seat = uint16_t(seat), .damage = dealt});
  enemy.health -= dealt;
  if (enemy.health > 0) return;
  enemy.species = Species::kDead;
  ++world.enemies_killed;
  world.vehicles[seat].score += kKillScore;
}

}  // namespace ashfall
