// A game that only writes down each action, so that a test can read what a re-run was given.
#include <tickrec/game.hpp>

namespace {

struct World {
  static uint64_t heap_bytes(std::string_view /*config*/) { return 1 << 20; }
  World(uint64_t /*seed*/, std::string_view /*config*/) {}

  void step(uint64_t number, tickrec::Actions actions) {
    for (const tickrec_action& action : actions) {
      diary += std::to_string(number) + ":" + std::to_string(action.kind) + ":";
      diary.append(tickrec::data_of(action)).append(" ");
    }
  }

  std::string diary;
};
TICKREC_DESCRIBE(World, diary);

}  // namespace

TICKREC_GAME(World, "diary", 30);
