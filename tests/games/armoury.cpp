// Keeps values of undescribed types in every kind of container. Each variant adds a field.
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <memory>
#include <string>
#include <tickrec/game.hpp>

namespace armoury {

// Late in the mark's window. A variant that "strikes" shows its new field then.
constexpr uint64_t kStrike = 1100;

struct Blade {
  int edge = 0;
  int made = 0;
  std::string maker = "a smith";
#if defined(WIDER) || defined(STRIKES)
  int temper = 7;
  std::string motto = "keen";
#elif defined(DATED)
  uint64_t dated = made;
#elif defined(AGED)
  int age = 0;
#elif defined(WORN)
  int wear = 0;
#elif defined(OILED)
  uint64_t oiled = 0;
#endif
};

// It links its free slots through their first words.
template <typename T, int kSlots>
class Pool {
 public:
  Pool() {
    for (int i = 0; i < kSlots; ++i) link(&bytes_[i * sizeof(T)]);
  }
  T* make(T value) { return new (std::exchange(free_, *static_cast<void**>(free_))) T(value); }
  void unmake(T* value) { value->~T(), link(value); }

 private:
  void link(void* slot) { free_ = new (slot) void*(free_); }

  alignas(T) unsigned char bytes_[kSlots * sizeof(T)];
  void* free_ = nullptr;
};

// Every other link between its slots is unaligned.
struct Arrow {
#if defined(TIPPED)
  int tip = 1;
#endif
  int head = 0, shaft = 0, fletching = 0;
#if defined(BARBED)
  int barbs = 2;
#endif
};

struct Guard {
  virtual ~Guard() = default;
  virtual int watch() { return 1; }
};

struct Captain : Guard {
#if defined(RANKED)
  int watch() override { return 3; }
  long rank = 3;
#elif defined(PROMOTED)
  int watch() override { return rank; }
  long rank = 3;
#else
  int watch() override { return 3; }
#endif
};

struct Rack {
  std::deque<int> loads;
#if defined(CACHED)
  int total = 0;
#endif
};

struct Armoury {
  static uint64_t heap_bytes(std::string_view /*config*/) { return 1 << 20; }
  Armoury(uint64_t /*seed*/, std::string_view /*config*/) : racks(2) {}

  int use(Blade& blade) const {
#if defined(AGED)
    ++blade.age;
#elif defined(WORN)
    blade.wear += now % 10 == 5 ? 1 : 0;
    if (now == kStrike && blade.wear > 25) return 0;
#elif defined(OILED)
    if (now % 10 == 5) blade.oiled = now;
    if (now == kStrike && blade.edge > 50 && blade.oiled == 0) return 0;
#elif defined(STRIKES)
    if (now == kStrike) return blade.temper * 1000 + static_cast<int>(blade.motto.size());
#endif
    return ++blade.edge % 5 + static_cast<int>(blade.maker.size());
  }

  void forge(int id) {
    const Blade blade{.made = id};
    queue.push_back(blade);
    if (queue.size() > 30) queue.pop_front();
    flat[id] = noded[id] = blade;
    flat.erase(id - 40), noded.erase(id - 40);
    Blade*& pooled = issued[id % issued.size()];
    if (pooled != nullptr) pool.unmake(pooled);
    pooled = id % 3 != 0 ? pool.make(blade) : nullptr;
    guards[id % guards.size()] = std::make_unique<Captain>();
    newest = &queue.back();
    if (nocked != nullptr) quiver.unmake(nocked);
    nocked = quiver.make({.head = id});
  }

  int weigh(Rack& rack) const {
    if (now % 50 == 0) rack.loads.push_back(2);
#if defined(CACHED)
    return rack.total += now % 50 == 0 ? 2 : 0;
#else
    return 2 * static_cast<int>(rack.loads.size());
#endif
  }

  void step(uint64_t number, tickrec::Actions /*actions*/) {
    now = number;
    const int id = static_cast<int>(number / 10);
    if (number % 10 == 0) forge(id);
    // It stays empty until long after the hand-over.
    if (number > 900 && number % 5 == 0) late.push_back({});
    for (Blade& blade : late) blade.edge += 1;
    for (Blade& blade : queue) from_queue = use(blade);
    if (flat.contains(id - 39)) from_flat = use(flat.at(id - 39));
    if (noded.contains(id - 39)) from_noded = use(noded.at(id - 39));
    for (Blade* blade : issued) from_pool = blade != nullptr ? use(*blade) : from_pool;
    for (const auto& guard : guards) watched += guard ? guard->watch() : 0;
    weight = weigh(racks[0]);
    if (newest != nullptr) newest->edge += 2;
  }

  uint64_t now = 0;
#if defined(SIGNED)
  std::string sign = "open";
#endif
  Pool<Arrow, 8> quiver;
  Arrow* nocked = nullptr;
  int from_queue = 0, from_flat = 0, from_noded = 0, from_pool = 0, watched = 0, weight = 0;
  std::deque<Blade> queue, late;
  Blade* newest = nullptr;
  absl::flat_hash_map<int, Blade> flat;
  absl::node_hash_map<int, Blade> noded;
  Pool<Blade, 24> pool;
  std::array<Blade*, 20> issued{};
  std::array<std::unique_ptr<Guard>, 8> guards;
  std::vector<Rack> racks;
};

}  // namespace armoury

TICKREC_GAME(armoury::Armoury, "armoury", 30);
