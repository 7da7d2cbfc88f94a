// A game whose patch changes only a long outgoing message.
#include "tickrec/game.hpp"

namespace herald {

struct World {
  static uint64_t heap_bytes(std::string_view) { return 1 << 16; }
  World(uint64_t, std::string_view) {}

  void step(uint64_t number, tickrec::Actions) {
    steps = number;
#ifdef REWORDED
    tickrec::send_message(1, std::string(400, '\2'));
#else
    tickrec::send_message(1, std::string(400, '\1'));
#endif
  }

  uint64_t steps = 0;
};
TICKREC_DESCRIBE(World, steps);

}  // namespace herald

TICKREC_GAME(herald::World, "herald", 30);
