// A game for everyday patches, one for each macro that CMakeLists.txt defines. Played from step 0,
// the TUNED and EDITED ones first change step 150, and SWAPPED_ROWS step 1. The others are
// harmless.
#include <algorithm>
#include <cstring>
#include <functional>
#include <list>
#include <variant>

#include "delegate.hpp"

#include "tickrec/game.hpp"

namespace sentry {

volatile int zero = 0;

enum class Life : uint8_t {
  kAlive,
#ifdef BEFORE_LAST_STATE
  kDowned,
#endif
  kDead,
#ifdef LAST_STATE
  kBuried,
#endif
};

enum Shift : uint8_t {
  kDay,
  kNight,
#ifdef BEFORE_COUNT
  kDusk,
#endif
  kShiftCount,
};

enum : uint8_t {
  kCalm,
#ifdef IN_UNNAMED_ENUM
  kWary,
#endif
  kAlarmed,
  kPanicked,
};

#ifdef TUNED_UNNAMED_ENUM
enum : uint8_t { kPay = 4, kMostPay = 100 };
#else
enum : uint8_t { kPay = 3, kMostPay = 100 };
#endif

struct Guard {
#ifdef BEFORE_UNLISTED
  enum class State : uint8_t { kIdle, kPatrol, kChase, kAsleep, kGone };
#else
  enum class State : uint8_t { kIdle, kPatrol, kAsleep, kGone };
#endif
};
TICKREC_DESCRIBE_ENUM(Guard::State, kIdle, kPatrol);

struct Door {
#ifdef IN_NAMESAKE_ENUM
  enum class State : uint8_t { kShut, kAjar, kOpen, kBroken };
#else
  enum class State : uint8_t { kShut, kOpen, kBroken };
#endif
};

#ifdef IN_KEY_ENUM
enum class Key : uint8_t { kIron, kBrass, kGold };
TICKREC_DESCRIBE_ENUM(Key, kIron, kBrass, kGold);
#else
enum class Key : uint8_t { kIron, kGold };
TICKREC_DESCRIBE_ENUM(Key, kIron, kGold);
#endif

#ifdef IN_INDEX_ENUM
enum Ammo : uint8_t { kArrow, kDart, kBolt };
TICKREC_DESCRIBE_ENUM(Ammo, kArrow, kDart, kBolt);
#else
enum Ammo : uint8_t { kArrow, kBolt };
TICKREC_DESCRIBE_ENUM(Ammo, kArrow, kBolt);
#endif

#ifdef NEW_ALTERNATIVE
using Order = std::variant<char, float, int>;
#else
using Order = std::variant<char, int>;
#endif

#ifdef NEW_COMPARATOR
using Ranks = std::set<int, std::greater<>>;
#else
using Ranks = std::set<int>;
#endif

struct Animal {
  virtual ~Animal() = default;
  virtual int noise() const = 0;
  int id = 0;
};
TICKREC_DESCRIBE(Animal, id);

struct Dog : Animal {
  int noise() const override { return bark; }
#ifdef DERIVED_FIELD
  int fleas = 0;
#endif
  int bark = 7;
  int bite = 9;
};
#ifdef DERIVED_FIELD
TICKREC_DESCRIBE(Dog, id, fleas, bark, bite);
#else
TICKREC_DESCRIBE(Dog, id, bark, bite);
#endif

struct Squad {
#ifdef FIRST_FIELD
  int morale = 0;
#endif
  std::list<int> members{1, 2};
};
#ifdef FIRST_FIELD
TICKREC_DESCRIBE(Squad, morale, members);
#else
TICKREC_DESCRIBE(Squad, members);
#endif

Delegate share(int bread, int mouths) {
  return Delegate([=] {
#ifdef REORDERED_CAPTURES
    if (mouths == 0) return 0;
#endif
    return bread / mouths;
  });
}

Delegate report(const int& total, int post) {
#ifdef REFERENCE_CAPTURES
  return Delegate([&total, extra = zero, post] { return total % 2 + post - extra; });
#else
  return Delegate([&total, post] { return total % 2 + post; });
#endif
}

std::vector<int> g_laps(2);
#ifdef NEW_REFERENCE
int& g_first_laps = g_laps[0];
#else
#define g_first_laps g_laps[0]
#endif

const std::vector<int> kPosts{1, 2};
#ifdef NEW_ALIAS
const int* const kGate = kPosts.data();
#else
#define kGate kPosts.data()
#endif

#ifdef NEW_FIRST_VALUE
int g_stunned_steps = 3;
#else
int g_stunned_steps = 0;
#endif

[[gnu::noinline]] const char* text(int which) {
  which += zero;  // Or the compiler would know which text each caller gets.
#ifdef NEW_TEXT
  if (which == 9) return "a line for the log, which says that the sentry is on watch";
#endif
  if (which == 0) return "north north east south south west west north east";
#ifdef EDITED_TEXT
  return which == 1 ? "watch" : "who goes there?";
#else
  return which == 1 ? "watch" : "who goes there";
#endif
}

#ifdef NEW_ROW
constexpr int kRanges[]{10, 15, 20, 30};
#else
constexpr int kRanges[]{10, 20, 30};
#endif

// The attribute keeps them in this order, or its reverse.
[[gnu::used]] constexpr std::array<int, 4> kOuterBeat{1, 2, 3, 4};
#ifdef NEW_TABLE
[[gnu::used]] constexpr std::array<int, 4> kMiddleBeat{9, 9, 9, 9};
#endif
#ifdef SWAPPED_ROWS
[[gnu::used]] constexpr std::array<int, 4> kInnerBeat{6, 5, 7, 8};
#else
[[gnu::used]] constexpr std::array<int, 4> kInnerBeat{5, 6, 7, 8};
#endif

struct Walk {
  explicit Walk(const std::array<int, 4>& beat) : first(beat.begin()), end(beat.end()) {}
  int next() {
    if (at == end) at = first;
    return *at++;
  }
  const int* first;
  const int* end;
  const int* at = first;
};

int fine(size_t offence) {
#ifdef TUNED_STATIC
  static const std::vector<int> kFines{1, 3};
#else
  static const std::vector<int> kFines{1, 2};
#endif
  return kFines[offence];
}

struct World {
  static uint64_t heap_bytes(std::string_view) { return 1 << 20; }
  World(uint64_t, std::string_view) {
    ammo[kBolt] = yard[1][1] = 5;
    animals.push_back(std::make_unique<Dog>());
    g_stunned_steps = 0;
  }

  void step(uint64_t number, tickrec::Actions) {
    const bool is_late = number >= 150;
    for (const bool holds :
         {life == Life::kDead, shift == kNight, mood == kAlarmed, guard == Guard::State::kAsleep,
          door == Door::State::kOpen, keys.contains(Key::kGold), ranks.contains(1),
          std::holds_alternative<int>(orders[0]), post == kGate, duty == text(1),
          target == static_cast<decltype(target)>(-1), g_stunned_steps == 0}) {
      total += holds ? 1 : 0;
    }
    total += ammo[loaded] + yard[1][1] + animals[0]->noise() + ration() + call() + kRanges[range];
    total += outer.next() + inner.next() + fine(is_late ? 1 : 0);
    if (is_late) total += kPay + static_cast<int>(std::strlen(challenge));
    for (const int member : squads[0].members) total += member;
#ifdef NEW_TABLE
    total += kMiddleBeat[number % 4] * zero;
#endif
    ++g_first_laps;
    if (turn == route_end) turn = route;
    total += g_laps[0] + *turn++;
  }

  int total = 0;
  Life life = Life::kDead;
  Shift shift = kNight;
  int mood = kAlarmed;
  Guard::State guard = Guard::State::kAsleep;
  Door::State door = Door::State::kOpen;
  std::unordered_set<Key> keys{Key::kGold};
  Ammo loaded = kBolt;
  std::array<int, 4> ammo{};
  std::vector<Order> orders{Order(1)};
  Ranks ranks{1, 2, 3};
#ifdef TRANSPOSED
  int yard[4][2]{};
#else
  int yard[2][4]{};
#endif
  std::vector<std::unique_ptr<Animal>> animals;
  Dog* barking = nullptr;
  std::vector<Squad> squads{1};
  Delegate ration = share(8, 2);
  Delegate call = report(total, 3);
  const int* post = kPosts.data();
  const char* route = text(0);
  const char* route_end = route + std::strlen(route);
  const char* turn = route;
  const char* duty = text(1);
  const char* challenge = text(2);
  ptrdiff_t range = std::ranges::find(kRanges, 20) - kRanges;
  Walk outer{kOuterBeat};
  Walk inner{kInnerBeat};
#ifdef WIDER_ID
  uint16_t target = -1;
#else
  uint8_t target = -1;
#endif
};
TICKREC_DESCRIBE(World, total, guard, keys, loaded, orders, ranks, animals, barking, squads,
                 target);

}  // namespace sentry

TICKREC_GAME(sentry::World, "sentry", 30);
