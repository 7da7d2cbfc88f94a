// A game that owns its memory. Each macro that CMakeLists.txt defines makes one patch of it.
#include "tickrec/game.hpp"

namespace saver {

struct Totals {
#ifdef NEW_FIELD
  uint64_t bonus = 5;
#endif
  uint64_t sum = 0;
  uint64_t streak = 0;
};
#ifdef NEW_FIELD
TICKREC_DESCRIBE(Totals, bonus, sum, streak);
#else
TICKREC_DESCRIBE(Totals, sum, streak);
#endif

// Saved, but not described.
struct Odds {
#ifdef REORDERED_TAIL
  uint32_t against = 0, on = 1;
#elif defined(NEW_ROW)
  uint32_t on = 2, against = 0;
#else
  uint32_t on = 1, against = 0;
#endif
};

#ifdef NEW_ROW
constexpr uint64_t kWeights[]{0, 5, 1};
#else
constexpr uint64_t kWeights[]{0, 1};
#endif

struct Engine {
  using Saved = Totals;

  static uint64_t heap_bytes(std::string_view) { return 4096; }
  Engine(uint64_t, std::string_view) {}

  void step(uint64_t number, tickrec::Actions) {
    if (recent.size() == 7) recent.clear();
    recent += static_cast<char>('a' + number % 26);
    totals.sum += kWeights[odds.on] * recent.front();
    totals.streak = recent.size();
    tickrec::send_message(TICKREC_EVERY_CLIENT, recent);
  }

  void save() const {
    tickrec::save(totals);
    tickrec::save(odds);
#ifndef FORGETFUL
    tickrec_save(recent.data(), recent.size());
#endif
  }

  static Engine* load(std::string_view saved) {
    auto* engine = new Engine(0, "");
    std::memcpy(&engine->totals, saved.data(), sizeof totals);
    std::memcpy(&engine->odds, &saved[sizeof totals], sizeof odds);
    engine->recent = saved.substr(sizeof totals + sizeof odds);
    return engine;
  }

  Totals totals;
  Odds odds;
  std::string recent;
#ifdef NEW_MEMBER
  int cached = 0;
#endif
};

}  // namespace saver

TICKREC_GAME(saver::Engine, "saver", 30);
