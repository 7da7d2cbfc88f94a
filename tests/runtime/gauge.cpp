// A game that its server looks into. Every fourth step is too heavy for write marks.
#include <sys/stat.h>

#include <atomic>
#include <cstdio>
#include <vector>

#include "expect.hpp"

TICKREC_OUTSIDE std::atomic<uint64_t> steps_played, looks[64];
extern "C" {
// A step that has an action calls it, once it has logged its line.
[[gnu::visibility("default")]] TICKREC_OUTSIDE void (*exported_pause)() = nullptr;
}

[[gnu::noipa]] void look() {
  for (std::atomic<uint64_t>& count : looks) count.store(steps_played, std::memory_order_relaxed);
}

// It stays in the game's code until the game has got that far.
extern "C" [[gnu::visibility("default")]] void exported_wait_for(uint64_t step) {
  while (steps_played < step) look();
}

namespace gauge {

struct World {
  World(uint64_t, std::string_view) : fog(4 << 20), log(std::fopen("game.log", "w")) {}

  void step(uint64_t number, tickrec::Actions actions) {
    std::fprintf(log, "step %lu\n", number);
    if (!actions.empty()) {
      const tickrec::OutsideWorld outside;
      if (exported_pause != nullptr) exported_pause();
    } else if (number % 4 == 0) {
      for (int pass = 0; pass < 2; ++pass) {
        for (volatile uint8_t& cell : fog) cell = static_cast<uint8_t>(number);
      }
    }
    if (number == 20) {
      std::fflush(nullptr);
      EXPECT(size_of_log() == std::ftell(log));
    }
    steps_played = number;
  }

  static int64_t size_of_log() {
    struct stat status{};
    stat("game.log", &status);
    return status.st_size;
  }

  std::vector<uint8_t> fog;
  FILE* log;
};

}  // namespace gauge

TICKREC_GAME(gauge::World, "gauge", 30);
