// A game with 16 MB of terrain, of which it reads a far part now and then. Its config makes it read
// all of it at once, or hand some to the system, or crash.
#include <algorithm>
#include <ctime>
#include <numeric>
#include <random>

#include "tickrec/game.hpp"

namespace wanderer {

constexpr size_t kFlat = 2'050'000;  // Further than it ever wanders.

struct World {
  static uint64_t heap_bytes(std::string_view) { return 17 << 20; }

  World(uint64_t seed, std::string_view config) : way(config), terrain(2 << 20) {
    std::ranges::generate(terrain, std::mt19937_64(seed));
    terrain[kFlat] = terrain[kFlat + 1] = 0;
  }

  void step(uint64_t number, tickrec::Actions) {
    if (number % 10 == 0) sum += ++terrain[number * 9973 % terrain.size()];
    if (number != 175) return;
    if (way == "survey") sum += std::accumulate(terrain.begin(), terrain.end(), uint64_t{0});
    if (way == "system") sum += sleep_by_far_terrain();
    if (way == "crash") *reinterpret_cast<volatile char*>(sum % 8) = 0;
  }

  // Fails if the system cannot read the world there.
  int sleep_by_far_terrain() {
    return nanosleep(reinterpret_cast<timespec*>(&terrain[kFlat]), nullptr);
  }

  std::string way;
  std::vector<uint64_t> terrain;
  uint64_t sum = 0;
};
TICKREC_DESCRIBE(World, way, terrain, sum);

}  // namespace wanderer

TICKREC_GAME(wanderer::World, "wanderer", 30);
