// Each of its arrays fills its block, and a free block lies right after it. So the heap's own links
// have the same values as pointers to the arrays' ends. The patch makes the arrays move.
#include <memory>

#include "tickrec/game.hpp"

namespace larder {

struct Jar {
  int64_t grams = 1;
  int64_t age = 0;
#ifdef WIDER
  int64_t label = 0;
#endif
};
#ifdef WIDER
TICKREC_DESCRIBE(Jar, grams, age, label);
#else
TICKREC_DESCRIBE(Jar, grams, age);
#endif

struct Shelf {
  std::vector<Jar> jars{4};
  std::unique_ptr<int64_t> gap = std::make_unique<int64_t>();
};
TICKREC_DESCRIBE(Shelf, jars, gap);

struct World {
  World(uint64_t, std::string_view config) {
    if (config == "end") fill_a_hole();
    for (Shelf& shelf : shelves) shelf.gap.reset();
  }

  // The original's jars get a block with room for one more, and the patch's do not.
  void fill_a_hole() {
    hole.resize(5 * 2 * sizeof(int64_t));
    beyond_hole.resize(hole.size());
    hole = std::vector<char>();
    crate.resize(4);
    crate_end = crate.data() + crate.size();
  }

  void step(uint64_t number, tickrec::Actions) {
    if (number > 200) shelves[number % shelves.size()].gap = std::make_unique<int64_t>(number);
    for (Shelf& shelf : shelves) ++shelf.jars.front().age;
  }

  std::vector<Shelf> shelves{40};
  std::vector<char> hole;
  std::vector<char> beyond_hole;
  std::vector<Jar> crate;
  Jar* crate_end = nullptr;
};
TICKREC_DESCRIBE(World, shelves);

}  // namespace larder

TICKREC_GAME(larder::World, "larder", 30);
