#include "game/world.hpp"

#include <charconv>

#include "game/actions.hpp"
#include "game/enemies.hpp"
#include "game/enemy_grid.hpp"
#include "game/limpets.hpp"
#include "game/nests.hpp"
#include "game/projectiles.hpp"
#include "game/shields.hpp"
#include "game/sight.hpp"
#include "game/vehicles.hpp"

namespace ashfall {
namespace {

constexpr uint32_t kStormSteps = 12 * kStepsPerSecond;
constexpr uint32_t kCalmSteps = 180 * kStepsPerSecond;

// The config is text, such as "map=3 first_storm_s=40".
uint64_t setting(std::string_view config, std::string_view key_and_equals, uint64_t value) {
  const size_t found = config.find(key_and_equals);
  if (found != std::string_view::npos)
    std::from_chars(config.begin() + found + key_and_equals.size(), config.end(), value);
  return value;
}

void change_weather(World& world) {
  Weather& weather = world.weather;
  if (world.now < weather.changes_at) return;
  weather.storm = !weather.storm;
  const uint32_t usual_steps = weather.storm ? kStormSteps : kCalmSteps;
  weather.changes_at = world.now + world.random.between(usual_steps, usual_steps * 3 / 2);
}

}  // namespace

World::World(uint64_t seed, std::string_view config)
    : random{seed},
      weather{.changes_at = uint32_t(setting(config, "first_storm_s=", 40) * kStepsPerSecond)},
      terrain(setting(config, "map=", 1)) {
  projectiles.reserve(kMaxProjectiles);
  hits.reserve(kMaxProjectiles);
  dig_nests(*this);
}

void World::step(uint64_t number, tickrec::Actions actions) {
  now = uint32_t(number);
  hits.clear();
  for (const tickrec_action& action : actions) apply(*this, action);
  change_weather(*this);
  hatch_enemies(*this);
  drive_vehicles(*this);
  move_enemies(*this);
  const EnemyGrid grid(*this);
  update_shields(*this, grid);
  fly_projectiles(*this, grid);
  detonate_limpets(*this);
  send_views(*this, grid);
}

}  // namespace ashfall
