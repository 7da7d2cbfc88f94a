// A game that owns its memory, and saves nothing beyond its described struct. Each macro that
// CMakeLists.txt defines makes one patch of it.
#include <cstring>

#include "tickrec/game.hpp"

namespace miser {

// Saved within Purse, but not described.
struct Coins {
#ifdef REORDERED_PART
  uint32_t silver = 0, gold = 1;
#else
  uint32_t gold = 1, silver = 0;
#endif
};

struct Purse {
  uint64_t sum = 0;
  Coins coins;
};
TICKREC_DESCRIBE(Purse, sum);

// Never saved.
struct Scratch {
#ifdef NEW_SCRATCH
  uint64_t carry = 0;
#endif
  uint64_t interest = 0;
};

struct Engine {
  using Saved = Purse;

  static uint64_t heap_bytes(std::string_view) { return 4096; }
  Engine(uint64_t, std::string_view) {}

  void step(uint64_t number, tickrec::Actions) {
    scratch.interest = number * purse.coins.gold;
    purse.sum += scratch.interest;
  }

  void save() const { tickrec::save(purse); }

  static Engine* load(std::string_view saved) {
    auto* engine = new Engine(0, "");
    std::memcpy(&engine->purse, saved.data(), sizeof purse);
    return engine;
  }

  Purse purse;
  Scratch scratch;
};

}  // namespace miser

TICKREC_GAME(miser::Engine, "miser", 30);
