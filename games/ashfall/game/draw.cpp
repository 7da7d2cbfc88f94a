// Shows an engineer the whole world, hidden state included: shields, nests and limpets.
#include <string>

#include "game/world.hpp"

namespace ashfall {
namespace {

namespace draw = tickrec::draw;

constexpr int kTileCells = 8;  // The ground is drawn coarsely, to keep a frame small.
constexpr std::array<uint32_t, 4> kGroundColours = {0x2b2724ff, 0x312c28ff, 0x473e37ff, 0x15130fff};
constexpr std::array<uint32_t, 5> kSpeciesColours = {0, 0xe0533dff, 0x9ccc3cff, 0xb06ee8ff,
                                                     0xf2a33aff};
constexpr uint32_t kShieldColour = 0x5ad1ff70;
constexpr uint32_t kVehicleColour = 0x58a6ffff;
constexpr uint32_t kWreckColour = 0x777777ff;
constexpr uint32_t kShellColour = 0xfff2b0ff;
constexpr uint32_t kBeaconColour = 0xffd84d60;
constexpr uint32_t kNestColour = 0x8a2f2f90;
constexpr uint32_t kLimpetColour = 0xff3030a0;

std::string path(const char* table, size_t index) {
  return table + ("[" + std::to_string(index) + "]");
}

void disc(Vec2 centre, float radius, uint32_t colour, const std::string& shows = {}) {
  draw::circle(centre.x, centre.y, radius, colour, shows);
}

void draw_ground(const Terrain& terrain) {
  const auto ground = [&](int x, int y) {
    return terrain.at(x + kTileCells / 2, y + kTileCells / 2).ground;
  };
  draw::rectangle(0, 0, kMapSide, kMapSide, kGroundColours[size_t(Ground::kAsh)]);
  for (int y = 0; y < kMapSide; y += kTileCells) {
    for (int start = 0, end = 0; start < kMapSide; start = end) {
      while (end < kMapSide && ground(end, y) == ground(start, y)) end += kTileCells;
      if (ground(start, y) == Ground::kAsh) continue;
      draw::rectangle(start, y, end - start, kTileCells, kGroundColours[size_t(ground(start, y))]);
    }
  }
}

void draw_enemies(const World& world) {
  for (size_t i = 0; i < world.nests.size(); ++i)
    disc(world.nests[i].position, 2.5F, kNestColour, path("nests", i));
  for (size_t i = 0; i < world.enemies.size(); ++i) {
    const Enemy& enemy = world.enemies[i];
    if (!enemy.alive()) continue;
    if (enemy.shield_steps > 0) disc(enemy.position, 1.8F, kShieldColour);
    disc(enemy.position, 1, kSpeciesColours[size_t(enemy.species)], path("enemies", i));
  }
}

void draw_vehicles(const World& world) {
  for (size_t i = 0; i < world.limpets.size(); ++i) {
    const Limpet& limpet = world.limpets[i];
    if (limpet.armed)
      disc(world.vehicles[limpet.seat].position, 2.6F, kLimpetColour, path("limpets", i));
  }
  for (size_t i = 0; i < world.vehicles.size(); ++i) {
    const Vehicle& vehicle = world.vehicles[i];
    if (vehicle.client == 0) continue;
    const Vec2 at = vehicle.position;
    const Vec2 muzzle = at + direction(unpack_angle(vehicle.input.aim)) * 3;
    disc(at, 1.6F, vehicle.driving() ? kVehicleColour : kWreckColour, path("vehicles", i));
    draw::line(at.x, at.y, muzzle.x, muzzle.y, kShellColour);
    draw::text(at.x + 2, at.y - 2, 2.5F, kVehicleColour, std::to_string(vehicle.client));
  }
}

}  // namespace

void World::draw() const {
  draw::view(0, 0, kMapSide, kMapSide);
  draw_ground(terrain);
  for (size_t i = 0; i < terrain.beacons.size(); ++i)
    disc(terrain.beacons[i], 6, kBeaconColour, path("terrain.beacons", i));
  draw_enemies(*this);
  draw_vehicles(*this);
  for (const Projectile& projectile : projectiles) {
    const bool acid = projectile.shooter == kNone;
    disc(projectile.position, 0.4F,
         acid ? kSpeciesColours[size_t(Species::kSpitter)] : kShellColour);
  }
}

}  // namespace ashfall
