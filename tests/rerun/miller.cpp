// A mill that grinds a sack in each step. Its wheel takes a knock in every 40th, and that of step
// 160 spills the flour for a step. Each macro that CMakeLists.txt defines makes one patch of it.
//
// Its config is how many bytes of grain it stores, which makes it a larger world.
#include <string>
#include <tuple>
#include <vector>

#include "tickrec/game.hpp"

namespace miller {

// The patches that add this are the same but for where they keep it. Each pads the wheel against
// three knocks, which are used up before step 160 unless they start afresh on the way.
constexpr int kPads = 3;

#ifdef NEW_GLOBAL
int pads_used = 0;
#endif
#ifdef NEW_THREAD_LOCAL
thread_local int pads_used = 0;
#endif
#ifdef NEW_MUTABLE
struct Pads {
  mutable int used = 0;
};
const Pads kWheelPads;
#endif
#ifdef NEW_ELEMENT
enum Tally { kKnocks, kPadsUsed, kTallies };
#else
enum Tally { kKnocks, kTallies };
#endif
int tallies[kTallies];
#ifdef NEW_CONSTANT
const std::string kMotto = "first come, first ground, and never mind the weather";
#endif

struct Wheel {
  int knocks = 0;
#ifdef NEW_DESCRIBED_FIELD
  int pads_used = 0;
#endif
};
#ifdef NEW_DESCRIBED_FIELD
TICKREC_DESCRIBE(Wheel, knocks, pads_used);
#else
TICKREC_DESCRIBE(Wheel, knocks);
#endif

struct World {
  static uint64_t heap_bytes(std::string_view) { return 32 << 20; }

  World(uint64_t, std::string_view config) : grain(std::stoul(std::string(config)), 'g') {}

  void step(uint64_t number, tickrec::Actions) {
    ++sacks;
    flour = 1;
    if (number % 40 == 0) knock(number);
#ifdef UNDONE_FIX
    if (number == 50) wheels[0].knocks = -1000;
    if (wheels[0].knocks > 0) flour = 1;
#endif
#ifdef EARLY_CHANGE
    if (number == 2500) ++sacks;
#endif
  }

  void knock(uint64_t number) {
    ++wheels[0].knocks;
    ++tallies[kKnocks];
    ++std::get<0>(notches);
#if defined(NEW_STATIC)
    static int pads_used = 0;
#elif defined(NEW_DESCRIBED_FIELD)
    int& pads_used = wheels[0].pads_used;
#elif defined(NEW_MUTABLE)
    int& pads_used = kWheelPads.used;
#elif defined(NEW_ELEMENT)
    int& pads_used = tallies[kPadsUsed];
#elif defined(NEW_TUPLE_ELEMENT)
    int& pads_used = std::get<1>(notches);
#elif !defined(NEW_GLOBAL) && !defined(NEW_ROOT_FIELD) && !defined(NEW_THREAD_LOCAL)
    int pads_used = kPads;
#endif
    const bool is_padded = pads_used++ < kPads;
    if (number % 4000 == 160 && !is_padded) flour = -1;
  }

  std::vector<char> grain;
  std::vector<Wheel> wheels{1};
  int sacks = 0;
  int flour = 1;
#ifdef NEW_TUPLE_ELEMENT
  std::tuple<int, int> notches;
#else
  std::tuple<int> notches;
#endif
#ifdef NEW_ROOT_FIELD
  int pads_used = 0;
#endif
};

}  // namespace miller

TICKREC_GAME(miller::World, "miller", 30);
