// Goes broke in step 150, unless it is patched. With the config "dice", its inputs decide in which
// steps it asks the machine for random bytes.
#include <random>

#include "tickrec/game.hpp"

namespace punter {

struct World {
  World(uint64_t, std::string_view config) : rolls_dice(config == "dice") {}

  void step([[maybe_unused]] uint64_t number, tickrec::Actions actions) {
    for (const tickrec_action& action : actions)
      mood = mood * 31 + std::hash<std::string_view>()(tickrec::data_of(action));
    if (rolls_dice && mood % 3 == 0) roll = std::random_device()();
#ifndef FIXED
    is_broke = number >= 150;
#endif
  }

  bool rolls_dice;
  bool is_broke = false;
  uint64_t mood = 0;
  uint32_t roll = 0;
};
TICKREC_DESCRIBE(World, is_broke);

}  // namespace punter

TICKREC_GAME(punter::World, "punter", 30);
