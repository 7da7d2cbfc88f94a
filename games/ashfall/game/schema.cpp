// Names the world's parts, so that tools can say "enemies[412].shield_steps", and makes it a game.
#include "game/world.hpp"

namespace ashfall {

TICKREC_DESCRIBE_ENUM(Ground, kAsh, kRoad, kRock, kBedrock);
TICKREC_DESCRIBE_ENUM(Species, kDead, kCrawler, kSpitter, kWarden, kSapper);
TICKREC_DESCRIBE_ENUM(Goal, kMarch, kHunt, kFlee);
TICKREC_DESCRIBE_ENUM(WreckCause, kNone, kEnemies, kLimpet);

TICKREC_DESCRIBE(Vec2, x, y);
TICKREC_DESCRIBE(Random, state);
TICKREC_DESCRIBE(Input, throttle, steer, aim, fire);
TICKREC_DESCRIBE(Cell, ground, strength, ash_depth, height);
TICKREC_DESCRIBE(Route, cost);
TICKREC_DESCRIBE(Terrain, beacons, cells, routes);
TICKREC_DESCRIBE(Enemy, position, heading, burrows_at, shielded_at, health, shield_steps,
                 reload_steps, prey, species, goal, beacon);
TICKREC_DESCRIBE(Nest, position, spawn_steps, beacon);
TICKREC_DESCRIBE(Vehicle, client, position, heading, speed, input, health, score, reload_steps,
                 respawn_steps, limpet, wrecked_by, next_beacon);
TICKREC_DESCRIBE(Projectile, position, velocity, range_steps, shooter);
TICKREC_DESCRIBE(Limpet, armed, seat, detonates_at);
TICKREC_DESCRIBE(Hit, enemy, seat, damage);
TICKREC_DESCRIBE(Weather, storm, changes_at);
TICKREC_DESCRIBE(World, now, random, weather, terrain, vehicles, enemies, nests, limpets,
                 projectiles, hits, enemies_killed);

}  // namespace ashfall

TICKREC_GAME(ashfall::World, "ashfall", ashfall::kStepsPerSecond);
