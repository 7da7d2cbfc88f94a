#include "game/sight.hpp"

#include <algorithm>

#include "game/enemies.hpp"
#include "game/vehicles.hpp"

namespace ashfall {
namespace {

constexpr float kViewRadiusCells = 42;
constexpr float kCloseCells = 16;
constexpr int kCompassLookAheadCells = 4;

// Adds the sprite, unless it is out of sight or the view is full.
void show(View& view, Vec2 place, Sprite sprite) {
  const Vec2 seen = place - Vec2{float(view.left), float(view.top)};
  const bool in_sight = seen.x >= 0 && seen.x < kViewWidth && seen.y >= 0 && seen.y < kViewHeight;
  if (!in_sight || view.sprite_count == kMaxSprites) return;
  sprite.x = uint16_t(seen.x * kSpriteUnitsPerCell);
  sprite.y = uint16_t(seen.y * kSpriteUnitsPerCell);
  view.sprites[view.sprite_count++] = sprite;
}

void show_vehicle(View& view, const World& world, int seat) {
  const Vehicle& vehicle = world.vehicles[seat];
  show(view, vehicle.position,
       {.id = uint16_t(seat),
        .kind = SpriteKind::kVehicle,
        .heading = pack_angle(vehicle.heading),
        .health_percent = uint8_t((vehicle.health * 100 + kVehicleHealth - 1) / kVehicleHealth)});
}

void show_enemy(View& view, const World& world, int slot, int seat) {
  const Enemy& enemy = world.enemies[slot];
  const bool hit_by_you = std::ranges::any_of(
      world.hits, [&](const Hit& hit) { return hit.enemy == slot && hit.seat == seat; });
  show(view, enemy.position,
       {.id = uint16_t(slot),
        .kind = SpriteKind(enemy.species),
        .heading = pack_angle(enemy.heading),
        .health_percent = uint8_t(enemy.health * 100 / traits_of(enemy.species).health),
        .hit_by_you = hit_by_you});
}

// In order of importance, since a crowded view leaves out the last.
void show_sprites(View& view, const World& world, const EnemyGrid& grid, int seat) {
  const Vehicle& own = world.vehicles[seat];
  show_vehicle(view, world, seat);
  show(view, world.terrain.beacons[own.next_beacon], {.kind = SpriteKind::kBeacon});
  for (int other = 0; other < kSeats; ++other)
    if (other != seat && world.vehicles[other].client != 0) show_vehicle(view, world, other);
  grid.each_near(own.position, kCloseCells, [&](int slot) { show_enemy(view, world, slot, seat); });
  grid.each_near(own.position, kViewRadiusCells, [&](int slot) {
    if (distance(world.enemies[slot].position, own.position) > kCloseCells)
      show_enemy(view, world, slot, seat);
  });
  for (const Projectile& projectile : world.projectiles)
    show(view, projectile.position,
         {.kind = projectile.shooter == kNone ? SpriteKind::kAcid : SpriteKind::kShell});
}

void show_rock(View& view, const Terrain& terrain) {
  for (int y = 0; y < kViewHeight; ++y) {
    const Cell* row = &terrain.at(view.left, view.top + y);
    uint64_t bits = 0;
    for (int x = 0; x < kViewWidth; ++x) bits |= uint64_t{row[x].blocked()} << x;
    view.rock_rows[y] = bits;
  }
}

// Looks a few cells along the route, so that the needle does not jump at every corner.
float compass_angle(const Terrain& terrain, const Vehicle& vehicle) {
  Vec2 ahead = vehicle.position;
  for (int cell = 0; cell < kCompassLookAheadCells; ++cell)
    ahead = terrain.slide(ahead, terrain.way_to(vehicle.next_beacon, ahead));
  return angle_of(ahead - vehicle.position);
}

View view_from(const World& world, const EnemyGrid& grid, int seat) {
  const Vehicle& own = world.vehicles[seat];
  View view;
  view.step = world.now;
  view.client = own.client;
  view.storm = world.weather.storm;
  view.wrecked_by = own.wrecked_by;
  view.score = own.score;
  view.aim = own.input.aim;
  view.next_beacon = own.next_beacon;
  view.compass = pack_angle(compass_angle(world.terrain, own));
  if (own.limpet != kNone)
    view.limpet_fuse_steps = uint16_t(world.limpets[own.limpet].detonates_at - world.now);
  view.left = int16_t(std::clamp(int(own.position.x) - kViewWidth / 2, 0, kMapSide - kViewWidth));
  view.top = int16_t(std::clamp(int(own.position.y) - kViewHeight / 2, 0, kMapSide - kViewHeight));
  show_rock(view, world.terrain);
  show_sprites(view, world, grid, seat);
  return view;
}

}  // namespace

void send_views(const World& world, const EnemyGrid& grid) {
  for (int seat = 0; seat < kSeats; ++seat) {
    if (world.vehicles[seat].client == 0) continue;
    const View view = view_from(world, grid, seat);
    tickrec_send(view.client, &view, view.wire_bytes());
  }
}

}  // namespace ashfall
