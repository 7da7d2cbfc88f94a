// A game whose types a patch alters, one way for each macro that CMakeLists.txt defines.
#include <algorithm>
#include <bitset>

#include "delegate.hpp"

#include "tickrec/game.hpp"

namespace tailor {

volatile int zero = 0;

#ifdef APPENDED
enum Perk : uint8_t { kFast, kTough, kLucky, kPerkCount };
enum Tool : uint8_t { AWL, PIN, HOOK, N_TOOLS };
enum Gem : uint8_t { kRuby, kOpal, kJade, kNumberOfGems };
enum : uint8_t { kCut, kSewn, kPressed };
#else
enum Perk : uint8_t { kFast, kTough, kPerkCount };
enum Tool : uint8_t { AWL, PIN, N_TOOLS };
enum Gem : uint8_t { kRuby, kOpal, kNumberOfGems };
enum : uint8_t { kCut, kSewn };
#endif

#if defined(RENAMED) || defined(RENAMED_AND_REORDERED)
#define Cloth Fabric
#define Dice Luck
#define Order Job
#endif

#ifdef RENAMED_AND_REORDERED
enum class Cloth : uint8_t { kSilk, kWool };
#else
enum class Cloth : uint8_t { kWool, kSilk };
#endif

struct Dice {
#ifdef UNDESCRIBED_FIELD
  int16_t rolls = 0;
  int16_t state = 1;
#else
  int state = 1;
#endif
};

struct Order {
  int price = 3;
};
TICKREC_DESCRIBE(Order, price);

// Only a global owns any.
struct Receipt {
#ifdef GLOBALS_FIELD
  int tip = 0;
#endif
  int paid = 0;
};
#ifdef GLOBALS_FIELD
TICKREC_DESCRIBE(Receipt, tip, paid);
#else
TICKREC_DESCRIBE(Receipt, paid);
#endif
std::vector<Receipt> g_receipts(2);

#ifdef LONGER_ARRAYS
constexpr size_t kShelves = 4;
#else
constexpr size_t kShelves = 2;
#endif

#ifdef WIDER_IN_MAP
using Length = int64_t;
#else
using Length = int;
#endif

template <typename Visit>
void twice(const Visit& visit) {
  visit();
  visit();
}

// Each of these two has a lambda that the world keeps, and one that it does not.
auto* make_hook() {
  int first = zero;
  int second = zero;
  twice([&] {
    first += zero;
#ifdef PASSING_CAPTURES
    second += zero;
#endif
  });
  second += first;
  zero = second;
  return +[](int number) { return number + 1; };
}

Delegate make_delegate(const int& total) {
  int first = zero;
  int second = zero;
  twice([&] {
    first += zero;
#ifdef PASSING_CAPTURES
    second += zero;
#endif
  });
  second += first;
#ifdef KEPT_CAPTURES
  return Delegate([first, &total, second] { return total % 2 + second + first; });
#else
  return Delegate([&total, second] { return total % 2 + second; });
#endif
}

int stitch(uint64_t number) {
#ifdef LOCAL_ENUM
  enum class Side : uint8_t { kLeft, kMiddle, kRight };
#else
  enum class Side : uint8_t { kLeft, kRight };
#endif
#ifdef KEPT_LOCAL_ENUM
  enum class Turn : uint8_t { kFirst, kSecond, kLater };
#else
  enum class Turn : uint8_t { kFirst, kLater };
#endif
  static volatile Turn turn = Turn::kFirst;
  const volatile Side side = number % 2 == 0 ? Side::kLeft : Side::kRight;
  if (number == 1) turn = Turn::kLater;
  return side == Side::kRight && turn == Turn::kLater ? 1 : 0;
}

struct World {
  static uint64_t heap_bytes(std::string_view) { return 1 << 20; }
  World(uint64_t, std::string_view) { shelves[1] = Cloth::kSilk; }

  void step(uint64_t number, tickrec::Actions) {
    for (const bool holds : {perks.test(kTough), tool == PIN, gem == kOpal, stage == kSewn,
                             shelves[1] == Cloth::kSilk}) {
      total += holds ? 1 : 0;
    }
    total += hook(1) + call() + dice[1].state + orders[1].price + ++g_receipts[1].paid;
    total += static_cast<int>(lengths[1][0]) + stitch(number);
  }

  int total = 0;
  std::bitset<kPerkCount> perks{1 << kTough};
  Tool tool = PIN;
  Gem gem = kOpal;
  decltype(kCut) stage = kSewn;
  std::array<Cloth, kShelves> shelves{};
  Dice dice[kShelves];
  std::map<int, Order> orders;
  std::map<int, std::vector<Length>> lengths{{1, {5, 6}}};
  int (*hook)(int) = make_hook();
  Delegate call = make_delegate(total);
};
TICKREC_DESCRIBE(World, total, perks, tool, gem, stage, shelves, dice, orders, lengths);

}  // namespace tailor

TICKREC_GAME(tailor::World, "tailor", 30);
