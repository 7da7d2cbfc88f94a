// Firms load ships with crates. It keeps its state in deques, Abseil's tables, pools and a vector
// of its own, and describes nothing.
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tickrec/game.hpp>
#include <vector>

enum class Goods { kTimber, kSalt, kWool };
enum Tide { kEbb, kSlack, kFlood, kTideCount };
enum class Mood : uint8_t { kCircling, kDiving, kFed };

struct Tariff {
  const char* name;
  int fee;
  int hold;
};
const Tariff kTariffs[] = {
    {"barge", 3, 4},
    {"ketch", 5, 6},
    {"clipper", 9, 9},
};
const int kCurrents[kTideCount] = {2, 0, 1};

// Links its free slots through their first words.
template <typename T, int kSlots>
class Pool {
 public:
  Pool() {
    for (int i = 0; i < kSlots; ++i) give_back(bytes_ + i * sizeof(T));
  }
  T* take() { return free_ ? new (std::exchange(free_, *static_cast<void**>(free_))) T : nullptr; }
  void give_back(void* slot) { free_ = new (slot) void*(free_); }

 private:
  alignas(T) unsigned char bytes_[kSlots * sizeof(T)] = {};
  void* free_ = nullptr;
};

// Its values are known only by their indexes.
template <typename T, int kSlots>
struct Slots {
  T& operator[](int index) { return *reinterpret_cast<T*>(cells[index].raw); }
  struct Cell {
    alignas(T) char raw[sizeof(T)];
  };
  Cell cells[kSlots] = {};
  bool used[kSlots] = {};
};

template <typename T>
struct Array {
  T& add() {
    if (size == room) items = static_cast<T*>(realloc(items, (room += 8) * sizeof(T)));
    return *new (items + size++) T;
  }
  T* items = nullptr;
  int size = 0, room = 0;
};

struct Crate {
  uint32_t owner = 0;
  Goods goods = Goods::kTimber;
  int worth = 0;
};

struct Berth {
  int silt = 0;
  int calls = 0;
  std::string last_ship;
};

struct Firm {
  int purse = 40;
  int shipped = 0;
  std::deque<int> receipts;
};

struct Gull {
  float height = 30;
  int hunger = 0;
  Mood mood = Mood::kCircling;
};

struct Tug {
  int berth = 0;
  int coal = 0;
  short knots = 1;
};

struct Entry {
  int day = 0;
  int takings = 0;
};

class Ship {
 public:
  virtual ~Ship() = default;
  virtual int stow(const Crate& crate) { return crate.worth; }
  const Tariff* tariff = nullptr;
  int berth = 0;
  int patience = 200;
  int aboard = 0;
};

class Collier : public Ship {
 public:
  int stow(const Crate& crate) override { return crate.worth + ++soot % 2; }
  int soot = 0;
};

struct Harbour {
  static uint64_t heap_bytes(std::string_view /*config*/) { return 4 << 20; }
  Harbour(uint64_t seed, std::string_view /*config*/) : dice(seed * 77 + 1) {}

  int roll(int sides) {
    dice = dice * 6364136223846793005u + 1;
    return static_cast<int>((dice >> 33) % sides);
  }

  void later(int steps, std::function<void(Harbour&)> chore) {
    chores.emplace(now + steps, std::move(chore));
  }

  void order(uint32_t client, Firm& firm, int choice) {
    if (quay.size() >= 60) return;
    firm.purse -= 1;
    Crate& crate = quay.emplace_back();
    crate.owner = client;
    crate.goods = choice == 0 ? Goods::kTimber : choice == 1 ? Goods::kSalt : Goods::kWool;
    crate.worth = 2 + roll(4);
  }

  void borrow(uint32_t client, Firm& firm) {
    const int loan = 5 + roll(5);
    firm.purse += loan;
    later(120, [client, loan](Harbour& h) { h.collect(client, loan); });
  }

  void collect(uint32_t client, int due) {
    if (!firms.contains(client)) return;
    firms.at(client).purse -= 4 * due;
    tickrec::send_message(client, "repaid, purse " + std::to_string(firms.at(client).purse));
  }

  void arrive() {
    const int size = roll(3);
    std::unique_ptr<Ship> ship = roll(2) ? std::make_unique<Ship>() : std::make_unique<Collier>();
    ship->tariff = &kTariffs[size];
    ship->berth = roll(24);
    Berth& berth = berths[ship->berth];
    berth.calls += 1;
    berth.last_ship = ship->tariff->name;
    for (int i = 0; i < 6; ++i) {
      if (std::exchange(tugs.used[i], true)) continue;
      Tug& tug = *new (&tugs[i]) Tug;
      tug.berth = ship->berth;
      tug.coal = 150 + roll(60);
      break;
    }
    const int place = ship->berth, depth = 1 + size;
    later(90, [place, depth](Harbour& h) { h.berths[place].silt += depth; });
    ships.push_back(std::move(ship));
  }

  void load(Ship& ship) {
    ship.patience -= 1;
    if (quay.empty() || now % 12 != 0) return;
    const int pay = ship.stow(quay.front()) + (quay.front().goods == Goods::kSalt);
    ++ship.aboard;
    if (const auto found = firms.find(quay.front().owner); found != firms.end()) {
      found->second.purse += pay;
      ++found->second.shipped;
      found->second.receipts.push_back(pay);
      if (found->second.receipts.size() > 5) found->second.receipts.pop_front();
    }
    quay.pop_front();
  }

  bool sails(const Ship& ship) {
    if (ship.patience > 0 && ship.aboard < ship.tariff->hold) return false;
    takings += ship.tariff->fee + kCurrents[tide];
    ++sailings[tide];
    return true;
  }

  void fly() {
    if (Gull* gull = now % 25 == 0 ? flock.take() : nullptr) {
      gull->hunger = 100 + roll(200);
      gulls.push_back(gull);
    }
    for (Gull* gull : gulls) {
      gull->hunger -= 1;
      if (gull->hunger < 40) gull->mood = gull->hunger > 0 ? Mood::kDiving : Mood::kFed;
      if (gull->mood == Mood::kDiving) gull->height -= 0.5F;
    }
    std::erase_if(gulls,
                  [this](Gull* g) { return g->mood == Mood::kFed && (flock.give_back(g), 1); });
  }

  void keep_books() {
    for (int i = 0; i < 24; ++i) {
      if (!berths.contains(i)) continue;
      Berth& dredged = berths.at(i);
      dredged.silt -= 1;
    }
    for (Crate& waiting : quay) waiting.worth += 1;
    for (int i = 0; i < ledger.size; ++i) {
      Entry& past = ledger.items[i];
      past.takings += 1;
    }
    Entry& entry = ledger.add();
    entry.day = static_cast<int>(now / 100);
    entry.takings = std::exchange(takings, 0);
    tickrec::send_message(0, "took " + std::to_string(entry.takings));
  }

  void step(uint64_t number, tickrec::Actions actions) {
    now = number;
    for (const tickrec_action& action : actions) {
      if (action.kind == TICKREC_ACTION_LEAVE) firms.erase(action.client);
      if (action.kind == TICKREC_ACTION_JOIN) firms[action.client].purse += 10;
      if (action.kind != TICKREC_ACTION_INPUT) continue;
      const auto* keys = static_cast<const uint8_t*>(action.data);
      if (keys[1] < 30) order(action.client, firms.at(action.client), keys[2] % 3);
      if (keys[1] > 252) borrow(action.client, firms.at(action.client));
    }
    while (!chores.empty() && chores.begin()->first <= now)
      chores.extract(chores.begin()).mapped()(*this);
    if (now % 170 == 0) tide = tide == kEbb ? kSlack : tide == kSlack ? kFlood : kEbb;
    if (now % 35 == 0) arrive();
    for (auto& moored : ships) load(*moored);
    std::erase_if(ships, [this](const auto& each) { return sails(*each); });
    for (int i = 0; i < 6; ++i) {
      if (!tugs.used[i]) continue;
      Tug& towing = tugs[i];
      towing.coal -= 1;
      tugs.used[i] = towing.coal > 0;
    }
    fly();
    if (now % 100 == 0) keep_books();
  }

  uint64_t dice;
  uint64_t now = 0;
  Tide tide = kEbb;
  int takings = 0;
  int sailings[kTideCount] = {};
  std::deque<Crate> quay;
  absl::flat_hash_map<int, Berth> berths;
  absl::node_hash_map<uint32_t, Firm> firms;
  std::vector<std::unique_ptr<Ship>> ships;
  Pool<Gull, 16> flock;
  std::vector<Gull*> gulls;
  Slots<Tug, 6> tugs;
  Array<Entry> ledger;
  std::multimap<uint64_t, std::function<void(Harbour&)>> chores;
};

TICKREC_GAME(Harbour, "harbour", 30);
