// A game of chance, in which a patch easily misses the bug by luck: after step 100, one bet in
// twelve leaves the purse below zero for a step. Each macro that CMakeLists.txt defines makes one
// patch of it.
//
// With the config "crash" that bet aborts. With "curse" the cause is drawn from dice that no input
// affects, and shows at the next bet. With "streak" bets add to a heat, and the purse is lost 70
// steps after that has grown high. With "rare" the first bet after step 100 loses, and no other for
// hours.
#include <algorithm>
#include <cstdlib>
#include <map>
#include <utility>

#include "tickrec/game.hpp"

namespace gambler {

// Tests edit `draws` in the library's file, to make any number of patches that only steer play.
constexpr struct {
  char marker[16] = "extra draws:";
  uint64_t draws = 0;
} kSteering;

#ifdef NEW_START
constexpr int kStartingPurse = 200;
#else
constexpr int kStartingPurse = 100;
#endif

struct Dice {
  uint64_t roll(uint64_t sides) {
    state = state * 6364136223846793005 + 1442695040888963407;
    return (state >> 33) % sides;
  }
  uint64_t state;
};
TICKREC_DESCRIBE(Dice, state);

struct World {
  static uint64_t heap_bytes(std::string_view) { return 1 << 20; }

  World(uint64_t seed, std::string_view config) : quirk(config), bets{seed}, fate{seed + 2} {
#ifdef UNOPENABLE
    tickrec_fail("the tables are missing");
#endif
  }

  void step(uint64_t number, tickrec::Actions actions) {
    if (number == 1) open_the_house();
    if (number == 60) tips += bonus();
    purse = std::max(purse, 0);
    if (number % 10 == 0) steer();
    if (quirk == "curse" && number % 10 == 0 && fate.roll(12) == 0) is_cursed = true;
    for (const tickrec_action& action : actions) {
      if (tickrec::data_of(action).starts_with("hit")) bet(number);
    }
    if (number % 50 == 0 && number > 100) tips += bonus();
#ifdef NEW_BONUS
    if (number % 100 == 80 && number > 100) ++tips;
#endif
  }

  void open_the_house() {
#ifdef NEW_FIRST_STEP
    tables = 5;
#else
    tables = 4;
#endif
  }

  static int bonus() {
#ifdef NEW_BONUS
    static const std::map<int, int> kBonuses{{0, 8}};
#else
    static const std::map<int, int> kBonuses{{0, 7}};
#endif
    return kBonuses.at(0);
  }

  void steer() {
    const volatile uint64_t& draws = kSteering.draws;
    for (uint64_t draw = 0; draw < draws; ++draw) bets.roll(2), fate.roll(2);
  }

  void bet(uint64_t number) {
    const uint64_t roll = bets.roll(12);
    bool loses = quirk == "curse" ? std::exchange(is_cursed, false) : roll == 0;
    if (quirk == "streak") loses = heats_up(number, roll);
    if (quirk == "rare") loses = number > 100 && (!has_lost || number > 1'000'000);
    has_lost |= loses;
    purse += loses && number > 100 ? -1'000'000 : 1;
#if defined(FIXED)
    purse = std::max(purse, 0);
#elif defined(FORGIVING)
    if (purse < 0 && ++debts <= 12) purse = 0;
#elif defined(YOUNG)
    if (number < 2000) purse = std::max(purse, 0);
#elif defined(COUNTING)
    if (purse < 0) ++debts, purse = 0;
#endif
    if (quirk == "crash" && purse < 0) std::abort();
  }

  bool heats_up(uint64_t number, uint64_t roll) {
#ifdef CAUTIOUS
    heat -= heat / 4;
#endif
    heat += static_cast<int>(roll);
    if (heat > 125 && overheated_at == 0) overheated_at = number;
    return overheated_at != 0 && number >= overheated_at + 70;
  }

  std::string quirk;
  Dice bets;
  Dice fate;
  bool is_cursed = false;
  bool has_lost = false;
  int purse = kStartingPurse;
  int tables = 0;
  int tips = 0;
  int heat = 0;
  uint64_t overheated_at = 0;
#if defined(FORGIVING) || defined(COUNTING)
  int debts = 0;
#endif
};
TICKREC_DESCRIBE(World, quirk, bets, fate, is_cursed, purse, tables, tips, heat);

}  // namespace gambler

TICKREC_GAME(gambler::World, "gambler", 30);
