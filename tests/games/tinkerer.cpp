// A game whose world depends on its types in ways that its schema does not show. Each macro that
// CMakeLists.txt defines makes a patch that changes no behaviour, but leaves that world out of
// date.
#include <algorithm>
#include <any>
#include <array>
#include <new>

#include "delegate.hpp"

#include "tickrec/game.hpp"

namespace tinkerer {

volatile int zero = 0;

struct Tool {
  virtual ~Tool() = default;
#ifdef NEW_VIRTUAL
  virtual int weight() const { return 9; }
#endif
  virtual int length() const { return 1; }
  virtual int width() const { return 2; }
};

struct Nail {
#ifdef NEW_FIELD
  int rust = 0;
#endif
  int length = 3;
};
#ifdef NEW_FIELD
TICKREC_DESCRIBE(Nail, rust, length);
#else
TICKREC_DESCRIBE(Nail, length);
#endif

// Each has a loose value somewhere, and gains a field under its macro.
#define PLAIN(Type) \
  struct Type {     \
    int turns = 3;  \
  };                \
  TICKREC_DESCRIBE(Type, turns)
#define RUSTY(Type) \
  struct Type {     \
    int rust = 0;   \
    int turns = 3;  \
  };                \
  TICKREC_DESCRIBE(Type, rust, turns)
#ifdef LOOSE_IN_GLOBAL
RUSTY(Screw);
#else
PLAIN(Screw);
#endif
#ifdef LOOSE_IN_MEMBER
RUSTY(Bolt);
#else
PLAIN(Bolt);
#endif
Screw* g_loose_screw = new Screw();

#if defined(FIRST_ROW)
constexpr std::array kSizes{5, 10, 20, 30};
#elif defined(LAST_ROW)
constexpr std::array kSizes{10, 20, 30, 40};
#elif defined(SWAPPED_ROWS)
constexpr std::array kSizes{20, 10, 30};
#elif defined(NEW_AND_EDITED_ROWS)
constexpr std::array kSizes{10, 15, 20, 35};
#elif defined(EDITED_ROW)
constexpr std::array kSizes{30, 20, 30};
#else
constexpr std::array kSizes{10, 20, 30};
#endif

struct Wood {
  const char* name;
#ifdef WIDER_ROWS
  const char* origin;
#endif
  int hardness;
};
#if defined(WIDER_ROWS)
TICKREC_DESCRIBE(Wood, name, origin, hardness);
constexpr Wood kWoods[]{{"birch", "north", 2}, {"oak", "south", 5}};
#elif defined(ROW_BEFORE_ALL)
TICKREC_DESCRIBE(Wood, name, hardness);
constexpr Wood kWoods[]{{"ash", 4}, {"birch", 2}, {"oak", 5}};
#else
TICKREC_DESCRIBE(Wood, name, hardness);
constexpr Wood kWoods[]{{"birch", 2}, {"oak", 5}};
#endif

const Wood* wood_named(std::string_view name) {
  return std::ranges::find(kWoods, name, &Wood::name);
}

#ifdef LONGER_VECTOR
const std::vector<int> kDepths{1, 2, 3, 4};
#else
const std::vector<int> kDepths{1, 2, 3};
#endif

// Constants that lead to state.
int* const g_dust = new int(0);
struct Bin {
  std::unique_ptr<int> shavings = std::make_unique<int>(0);
};
const std::vector<Bin> g_bins(2);
struct Gauge {
  mutable int uses = 0;
};
const Gauge g_gauge;

extern "C" int count_cuts();
extern "C" int count_holes();

#ifdef RETYPED_BUFFER
using Reading = float;
#else
using Reading = int;
#endif

int next_ticket(uint64_t step) {
#ifdef NEW_STATIC
  if (static int count = 0; zero != 0) return ++count;
#endif
  if (static int count = 0; step % 2 == 0) return count += 3;
  static int count = 0;
  return count += 7;
}

#ifdef NEW_PARAMETER
int next_serial(int stride = 1) {
#else
int next_serial() {
  constexpr int stride = 1;
#endif
  static int serial = 0;
  return serial += stride;
}

#ifdef MADE_STATIC
static
#endif
    int g_shifts = 0;

Delegate plan(int hours) {
#ifdef NEW_CAPTURE
  return Delegate([extra = zero, hours] { return hours - extra; });
#else
  return Delegate([hours] { return hours; });
#endif
}

int ids_taken = 0;
#ifdef NEW_ID
const int kSawId = ids_taken++;
#endif
const int kDrillId = ids_taken++;

std::vector<int> catalogue;
struct Listing {
  explicit Listing(int price) { catalogue.push_back(price); }
};
const Listing kHammer(4);
#ifdef NEW_LISTING
const Listing kFreeSample(0);
#endif

struct World {
  static uint64_t heap_bytes(std::string_view) { return 1 << 20; }
  World(uint64_t, std::string_view) { stock[kDrillId] = 6; }

  void step(uint64_t number, tickrec::Actions) {
    total += (*tool.*measure)() + std::any_cast<Nail>(spare).length + *size + chore();
    total += static_cast<int>(readings[1]) + next_ticket(number) + stock[kDrillId];
    total += handle->hardness + bench->hardness + (number % 3 == 0 ? count_cuts() : count_holes());
    total += static_cast<int>(depth - kDepths.data()) + ++*g_dust + ++*g_bins[1].shavings;
    total += ++g_gauge.uses + next_serial() + ++g_shifts + ++g_loose_screw->turns;
    total += ++loose_bolts[1]->turns;
    for (const int price : catalogue) total += price;
  }

  int total = 0;
  std::vector<Nail> nails{2};
  std::unique_ptr<Tool> tool = std::make_unique<Tool>();
  int (Tool::*measure)() const = &Tool::width;
  std::any spare = Nail();
  const int* size = std::ranges::find(kSizes, 20);
  const Wood* handle = wood_named("birch");
  const Wood* bench = wood_named("oak");
  std::vector<Wood> offcuts;
  std::vector<Screw> screws{2};
  std::vector<Bolt> bolts{2};
  std::vector<Bolt*> loose_bolts{bolts.data(), new Bolt()};
  const int* depth = &kDepths[1];
  Reading* readings = new Reading[2]{1, 2};
  Delegate chore = plan(8);
  std::array<int, 2> stock{};
};
TICKREC_DESCRIBE(World, total, nails, offcuts, screws, bolts);

}  // namespace tinkerer

TICKREC_GAME(tinkerer::World, "tinkerer", 30);
