// A game that uses another file's thread_local. Its config may also break a rule, after step 80.

#include "expect.hpp"

extern thread_local int depth;

namespace stray {

TICKREC_OUTSIDE uint64_t combo_start = 0;

struct World {
  World(uint64_t, std::string_view config) : habit(config) {}

  void step(uint64_t number, tickrec::Actions) {
    score += ++depth;
    if (habit == "combo" && number == 85) combo_start = number;
    if (habit == "combo" && number == 110) score += combo_start;
    if (habit == "pointer" && number == 85) {
      const tickrec::OutsideWorld outside;
      kept = new uint64_t(7);
    }
    if (habit == "pointer" && number == 110) score += *kept;
  }

  std::string habit;
  uint64_t score = 0;
  const uint64_t* kept = nullptr;
};

}  // namespace stray

TICKREC_GAME(stray::World, "stray", 30);
