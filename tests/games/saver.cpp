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

struct Engine {
  using Saved = Totals;

  static uint64_t heap_bytes(std::string_view) { return 4096; }
  Engine(uint64_t, std::string_view) {}

  void step(uint64_t number, tickrec::Actions) {
    if (recent.size() == 7) recent.clear();
    recent += static_cast<char>('a' + number % 26);
    totals.sum += recent.front();
    totals.streak = recent.size();
    tickrec::send_message(TICKREC_EVERY_CLIENT, recent);
  }

  void save() const {
    tickrec::save(totals);
#ifndef FORGETFUL
    tickrec_save(recent.data(), recent.size());
#endif
  }

  static Engine* load(std::string_view saved) {
    auto* engine = new Engine(0, "");
    std::memcpy(&engine->totals, saved.data(), sizeof totals);
    engine->recent = saved.substr(sizeof totals);
    return engine;
  }

  Totals totals;
  std::string recent;
};

}  // namespace saver

TICKREC_GAME(saver::Engine, "saver", 30);
