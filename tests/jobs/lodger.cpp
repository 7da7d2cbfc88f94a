// A game that uses thread_local variables on both sides of an OutsideWorld scope's edge, within one
// function. A compiler may look them up only once there.
#include <tickrec/game.hpp>

#include <list>
#include <string>

namespace lodger {

thread_local uint64_t visits = 0;
thread_local std::list<std::string> names;  // It points to itself.

struct World {
  World(uint64_t, std::string_view config) : starts_outside(config == "outside first") {}

  void step(uint64_t number, tickrec::Actions) {
    starts_outside ? visit_outside_first(number) : visit_inside_first(number);
  }

  [[gnu::noinline]] static void visit_inside_first(uint64_t number) {
    visit_inside(number);
    visit_outside();
  }

  [[gnu::noinline]] static void visit_outside_first(uint64_t number) {
    visit_outside();
    visit_inside(number);
  }

  [[gnu::always_inline]] static void visit_inside(uint64_t number) {
    names.emplace_back("inside");
    if (++visits != number || names.size() != number) tickrec_fail("the world lost count");
  }

  [[gnu::always_inline]] static void visit_outside() {
    const tickrec::OutsideWorld outside;
    names.emplace_back("outside");
    if (++visits != names.size() || names.front() != "outside")
      tickrec_fail("the scope lost count");
  }

  void draw() const { names.emplace_back("drawing"); }

  bool starts_outside;
};

}  // namespace lodger

TICKREC_GAME(lodger::World, "lodger", 30);
