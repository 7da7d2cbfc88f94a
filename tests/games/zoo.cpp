// A game that uses as much of C++ as it can, for testing restores, the schema and hand-overs. Each
// macro that CMakeLists.txt defines makes one patch of it.
#include <cmath>
#include <functional>
#include <sstream>
#include <stdexcept>

#include "tickrec/game.hpp"

namespace zoo {

#ifdef TUNED_GLOBAL
int meal_size = 4;
#else
int meal_size = 3;
#endif
#ifdef TUNED_TABLE
const std::vector<int> kHungerRates = {1, 2, 4};
#else
const std::vector<int> kHungerRates = {1, 2, 3};
#endif
#ifdef NEW_GLOBAL
std::vector<int> visits(1000, 7);
#endif
std::string motto = "short";
#ifdef RETYPED_GLOBAL
double meals_served = 0;
#else
uint64_t meals_served = 0;
#endif
// Its constructor sets it, and by step 30 the game has brought it back to zero.
size_t days_to_opening = motto.size() * 6;

#ifdef WIDENED
enum class Mood : uint16_t { kAsleep, kHungry = 7, kCalm };
#else
enum class Mood : uint8_t { kCalm, kHungry, kAsleep };
#endif
TICKREC_DESCRIBE_ENUM(Mood, kCalm, kHungry, kAsleep);

struct Point {
  float x = 0;
  float y = 0;
#ifdef HIDDEN_HOLDER
  float z = 0;
#endif
};
#ifdef HIDDEN_HOLDER
TICKREC_DESCRIBE(Point, x, y, z);
#else
TICKREC_DESCRIBE(Point, x, y);
#endif

// Not described.
struct Habit {
  virtual ~Habit() = default;
  virtual Point move(Point from) = 0;
};

struct Circling : Habit {
#ifdef UNDESCRIBED_FIELD
  double radius = 1;
#endif
  double angle = 0;
  Point move(Point from) override {
#ifdef UNDESCRIBED_CHANGE
    ++turns;
#endif
    angle += 0.1;
    return {from.x + static_cast<float>(std::sin(angle)), from.y + std::exp(-std::abs(from.x))};
  }
  int turns = 0;
  std::vector<Point> home;
};

struct Animal {
#ifdef NEW_FIELDS
  std::string nickname = "a nickname too long to be kept inside its string";
  int armour = 5;
  Point position;
  std::string name;
#else
  std::string name;
  Point position;
  int unused = 0;
#endif
#ifdef RETYPED_FIELD
  float hunger = 0;
#else
  int hunger = 0;
#endif
  Mood mood = Mood::kCalm;
  const char* sound = "roar";
  std::vector<Point> trail;
  std::unique_ptr<Habit> habit;
};
#ifdef NEW_FIELDS
TICKREC_DESCRIBE(Animal, nickname, armour, position, name, hunger, mood, sound, trail, habit);
#else
TICKREC_DESCRIBE(Animal, name, position, unused, hunger, mood, sound, trail, habit);
#endif

struct Cell {
#ifdef NEW_FIELDS
  uint32_t depth = 9;
#endif
  uint8_t kind = 0;
#ifdef WIDENED
  int64_t wear = 0;
#else
  uint32_t wear = 0;
#endif
};
#ifdef NEW_FIELDS
TICKREC_DESCRIBE(Cell, depth, kind, wear);
#else
TICKREC_DESCRIBE(Cell, kind, wear);
#endif

struct Keeper {
#ifdef FIELD_IN_MAP
  int rank = 0;
#endif
  char badge[8] = "keeper";
  int meals = 0;
};
#ifdef FIELD_IN_MAP
TICKREC_DESCRIBE(Keeper, rank, badge, meals);
#else
TICKREC_DESCRIBE(Keeper, badge, meals);
#endif

#ifdef RENAMED_FUNCTION
#define feed nourish
#endif
void feed(Animal& animal) {
  animal.hunger -= meal_size;
  ++meals_served;
}

struct World {
  static uint64_t heap_bytes(std::string_view) { return 2 << 20; }

  World(uint64_t seed, std::string_view) : random(seed), ground(100'000) {
    std::istringstream names{std::string(tickrec::asset("zoo_assets/names.txt"))};
    for (std::string name; names >> name;) {
      Animal& animal = animals.emplace_back();
      animal.name = name;
      animal.habit = std::make_unique<Circling>();
    }
    favourite = &animals[2];
    favourite_hunger = &animals[1].hunger;
    spare_cell = std::make_unique<Cell>();
    last_cell = Cell();
    // A number that happens to be an address, of nothing that a pointer could mean.
    const volatile uint64_t into_it = 9;
    lookalike = reinterpret_cast<uint64_t>(&feed) + into_it;
#ifdef NEW_CAPTURE
    on_step = [seed, this](uint64_t number) { recent.push_back(number * seed); };
#else
    on_step = [this](uint64_t number) { recent.push_back(number); };
#endif
  }

  void step(uint64_t number, tickrec::Actions actions) {
    for (const tickrec_action& action : actions) obey(action);
    for (Animal& animal : animals) live(animal);
    ground[next() % ground.size()].wear += 1 + motto.size();
    feeder(*favourite);
    ++*favourite_hunger;
    on_step(number);
    if (recent.size() > 150) recent.pop_front();
    ++sightings[animals[number % animals.size()].name];
    motto = number % 7 < 3 ? "short" : "a motto too long to be kept inside its string";
    if (days_to_opening > 0) ++animals[0].hunger, --days_to_opening;
    patch(number);

    std::ostringstream news;
    news << favourite->name << ' ' << favourite->sound << ' ' << meals_served << ' ' << sign[0];
    tickrec::send_message(TICKREC_EVERY_CLIENT, news.str());
  }

  void obey(const tickrec_action& action) {
    const std::string_view order = tickrec::data_of(action);
    if (order == "hoard") ground.resize(10 * ground.size());
    if (order == "throw") throw std::runtime_error("the gate is open");
    try {
      keepers[action.client].meals += std::stoi(std::string(order));
    } catch (const std::invalid_argument&) {
      tickrec::send_message(action.client, "not a number");
    }
  }

  void live(Animal& animal) {
    animal.position = animal.habit->move(animal.position);
    animal.hunger += kHungerRates[next() % kHungerRates.size()];
    animal.mood = animal.hunger > 20 ? Mood::kHungry : Mood::kCalm;
    if (animal.trail.size() == 9) animal.trail = {};
    animal.trail.push_back(animal.position);
  }

  void patch([[maybe_unused]] uint64_t number) {
#ifdef BLIP
    if (number == 60 || number == 61) ground[77'777].kind ^= 1;
#endif
#ifdef TEMPORARIES
    static std::vector<std::string> scratch;
    scratch.assign(number % 13, std::string(number % 90, 'x'));
#endif
#ifdef NEW_GLOBAL
    if (visits.at(number) != 7) tickrec_fail("a new global was not constructed");
#endif
  }

  void draw() const {
    for (size_t i = 0; i < animals.size(); ++i) {
      tickrec::draw::circle(animals[i].position.x, animals[i].position.y, 1, 0xff0000ff,
                            "the animal that is called animals[" + std::to_string(i) + "]");
    }
  }

  uint64_t next() {
    return uint64_t{random = random * 6364136223846793005 + not_described.at(0)} >> 33;
  }

#ifdef NEW_FIELDS
  std::vector<int> tickets;
#endif
#ifdef NARROWED
  uint32_t random;
#else
  uint64_t random;
#endif
  std::vector<int> not_described = {1, 2, 3};
  std::vector<Animal> animals;
  std::vector<Cell> ground;
  std::unique_ptr<Cell> spare_cell;
  std::optional<Cell> last_cell;
  std::optional<int> record;
  std::array<Cell, 2> gates;
  std::map<uint32_t, Keeper> keepers;
  std::unordered_map<std::string, int> sightings;
  std::deque<uint64_t> recent;
  Animal* favourite;
  decltype(Animal::hunger)* favourite_hunger;
  void (*feeder)(Animal&) = feed;
  uint64_t lookalike;
  const char* sign = tickrec::asset("zoo_assets/names.txt").data() + 5;
  std::function<void(uint64_t)> on_step;
};
#ifdef NEW_FIELDS
TICKREC_DESCRIBE(World, tickets, random, animals, ground, spare_cell, last_cell, record, gates,
                 keepers, sightings, recent, favourite, favourite_hunger, feeder, lookalike, sign,
                 on_step);
#else
TICKREC_DESCRIBE(World, random, animals, ground, spare_cell, last_cell, record, gates, keepers,
                 sightings, recent, favourite, favourite_hunger, feeder, lookalike, sign, on_step);
#endif

}  // namespace zoo

TICKREC_GAME(zoo::World, "zoo", 30);
