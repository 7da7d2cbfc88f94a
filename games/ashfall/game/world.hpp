#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <tickrec/game.hpp>
#include <vector>

#include "game/random.hpp"
#include "game/terrain.hpp"
#include "wire/view.hpp"

// All of a room's state. The rules that change it are in the files beside this one.
namespace ashfall {

constexpr int kEnemySlots = 1400;
constexpr int kNests = 128;
constexpr int kMaxProjectiles = 1024;
constexpr int kLimpetSlots = 128;
constexpr int16_t kNone = -1;  // No seat, enemy or limpet.

enum class Species : uint8_t {
  kDead,     // A free slot.
  kCrawler,  // Bites.
  kSpitter,  // Spits acid from a distance.
  kWarden,   // Shields the enemies around it.
  kSapper,   // Sticks a limpet mine to a vehicle.
};

enum class Goal : uint8_t { kMarch, kHunt, kFlee };

struct Enemy {
  Vec2 position;
  float heading = 0;
  uint32_t burrows_at = 0;   // The step at which it leaves the map, if it lives that long.
  uint32_t shielded_at = 0;  // The step at which a warden last shielded it.
  uint16_t health = 0;
  uint16_t shield_steps = 0;  // It takes no damage until this has run down.
  uint16_t reload_steps = 0;
  int16_t prey = kNone;  // The seat that it hunts or flees.
  Species species = Species::kDead;
  Goal goal = Goal::kMarch;
  uint8_t beacon = 0;  // Where it marches.

  bool alive() const { return species != Species::kDead; }
};

struct Nest {
  Vec2 position;
  uint16_t spawn_steps = 0;
  uint8_t beacon = 0;  // The nearest one.
};

struct Vehicle {
  uint32_t client = 0;  // 0 if the seat is free.
  Vec2 position;
  float heading = 0;
  float speed = 0;  // In cells a step.
  Input input;      // The latest, which holds until another arrives.
  uint16_t health = 0;
  uint16_t score = 0;
  uint16_t reload_steps = 0;
  uint16_t respawn_steps = 0;
  int16_t limpet = kNone;
  WreckCause wrecked_by = WreckCause::kNone;
  uint8_t next_beacon = 0;

  bool driving() const { return client != 0 && health > 0; }
};

struct Projectile {
  Vec2 position;
  Vec2 velocity;
  uint16_t range_steps = 0;
  int16_t shooter = kNone;  // A seat, or kNone for an enemy's acid.
};

// A mine on a long fuse. The driver sees a warning, and a beacon's pit crew scrapes it off.
struct Limpet {
  bool armed = false;
  int16_t seat = kNone;
  uint32_t detonates_at = 0;
};

// A shell that struck an enemy in this step. The shooter is shown a hit marker.
struct Hit {
  uint16_t enemy = 0;
  uint16_t seat = 0;
  uint16_t damage = 0;  // 0 if a shield took it.
};

struct Weather {
  bool storm = false;
  uint32_t changes_at = 0;
};

struct World {
  uint32_t now = 0;  // The step's number.
  Random random;
  Weather weather;
  Terrain terrain;
  std::array<Vehicle, kSeats> vehicles;
  std::array<Enemy, kEnemySlots> enemies;
  std::array<Nest, kNests> nests;
  std::array<Limpet, kLimpetSlots> limpets;
  std::vector<Projectile> projectiles;
  std::vector<Hit> hits;
  uint32_t enemies_killed = 0;

  // What tickrec calls.
  static uint64_t heap_bytes(std::string_view /*config*/) { return 40'000'000; }
  World(uint64_t seed, std::string_view config);
  void step(uint64_t number, tickrec::Actions actions);
  void draw() const;
};

}  // namespace ashfall
