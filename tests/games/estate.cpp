// A game that keeps its state in every way that C++ offers, and describes none of it. The action
// "clutter" changes where things are allocated and nothing else. Any other action changes the one
// value that it names.
#include <any>
#include <bitset>
#include <cstdlib>
#include <forward_list>
#include <functional>
#include <list>
#include <memory_resource>
#include <queue>
#include <random>
#include <variant>

#include "tickrec/game.hpp"

namespace {

enum class Season : uint8_t { kSpring, kSummer, kAutumn };

struct Link {
  Link* previous = this;
  Link* next = this;
};

// Reached only by its link, which is not its first member.
struct Guest {
  std::string name;
  int luggage = 0;
  Link link;
};

struct Worker {
  virtual ~Worker() = default;
  int wage = 1;
};
struct Rider {
  virtual ~Rider() = default;
  int miles = 0;
};
struct Groom final : Worker, Rider {
  std::vector<int> horses{1, 2};
};
template <typename Crop, size_t kRows>
struct Gardener final : Worker {
  std::array<Crop, kRows> beds{};
};

struct Lease {
  int rent = 10;
  std::weak_ptr<Lease> predecessor;
};

struct Sheep {
  int wool = 0;
  Sheep* next = nullptr;
};

struct Flags {
  uint32_t is_open : 1 = 0;
  int32_t debt : 11 = -3;
};

int g_harvests = 0;
std::map<std::string, std::vector<int>> g_ledger;
const std::vector<int> kPrices{3, 4, 5};

int& visits() {
  static int count = 0;
  return count;
}

}  // namespace

struct Estate {
  static uint64_t heap_bytes(std::string_view) { return 1 << 20; }

  Estate(uint64_t seed, std::string_view) : dice(seed) {
    staff.push_back(std::make_unique<Gardener<unsigned long, 3>>());
    courier = new Groom();
    for (int i = 0; i < 3; ++i) arrive();
    for (int i = 0; i < 4; ++i) flock = new (&pen[i * sizeof(Sheep)]) Sheep{i, flock};
    chores.emplace_back([count = 0](int by) mutable { count += by; });
    chores.emplace_back([list = std::vector<int>{7}](int by) mutable { list[0] += by; });
    favourite = &fields[2];
  }

  void arrive() {
    auto* guest = new Guest{"a guest whose name is too long to be kept inside its string"};
    guest->link = {guests.previous, &guests};
    guests.previous = guests.previous->next = &guest->link;
  }

  static Guest* guest_of(Link* link) {
    return reinterpret_cast<Guest*>(reinterpret_cast<char*>(link) - sizeof(Guest) + sizeof(Link));
  }

  void leave() {
    Link* const link = guests.next;
    (guests.next = link->next)->previous = &guests;
    delete guest_of(link);
  }

  void live(uint64_t number) {
    const int roll = static_cast<int>(dice() % 100);
    arrive();
    leave();
    post.push_back(roll);
    if (post.size() > 200) post.pop_front();
    errands.emplace_back(roll, 'x');
    if (errands.size() > 5) errands.pop_front();
    stores["sack " + std::to_string(roll % 20)] += roll;
    if (roll % 3 == 0) stores.erase("sack " + std::to_string(number % 20));
    g_ledger[std::to_string(roll % 4)].push_back(kPrices[roll % 3]);
    staff.push_back(std::make_unique<Groom>());
    if (staff.size() > 9) staff.erase(staff.begin() + 1);
    former_lease = std::exchange(lease, std::make_shared<Lease>(Lease{roll, lease}));
    acres[roll * 97] += roll;
  }

  void clutter() {
    stores.reserve(stores.bucket_count() % 200 + 7);
    staff.reserve(staff.capacity() % 50 + 3);
    motto.reserve(100);
    [[maybe_unused]] void* volatile leaked = std::malloc(16 * (1 + post.size() % 9));
  }

  void change(std::string_view what) {
    if (what == "global") ++g_harvests;
    if (what == "static") ++visits();
    if (what == "global map") ++g_ledger.begin()->second[0];
    if (what == "enum") season = Season::kAutumn;
    if (what == "bit-field") --flags.debt;
    if (what == "random") dice.discard(1);
    if (what == "string") motto[0] = 'S';
    if (what == "derived") ++static_cast<Gardener<unsigned long, 3>&>(*staff[0]).beds[2];
    if (what == "second base") ++static_cast<Groom*>(courier)->horses[1];
    if (what == "class") staff[0] = std::make_unique<Groom>();
    if (what == "shared") ++lease->rent;
    if (what == "weak") lease->predecessor.reset();
    if (what == "intrusive") ++guest_of(guests.next->next)->luggage;
    if (what == "pool") ++flock->next->wool;
    if (what == "deque") ++post[1];
    if (what == "list") errands.front() += '!';
    if (what == "forward list") ++graves.front();
    if (what == "hash table") ++stores.at("seed corn");
    if (what == "queue") bills.push(1);
    if (what == "bits") gates[70] = true;
    if (what == "optional") ++*heir;
    if (what == "variant") weather = 3;
    if (what == "alternative") std::get<std::string>(weather) = "rain";
    if (what == "tuple") ++std::get<1>(corner);
    if (what == "small capture") chores[0](1);
    if (what == "large capture") chores[1](1);
    if (what == "twin") favourite = &fields[3];
    if (what == "array") ++cellar[40];
    if (what == "large") ++acres[9000];
    if (what == "any") std::any_cast<std::array<int, 9>&>(attic)[8] = 1;
    if (what == "resource") ++kitchen[1];
  }

  void step(uint64_t number, tickrec::Actions actions) {
    live(number);
    for (const tickrec_action& action : actions)
      tickrec::data_of(action) == "clutter" ? clutter() : change(tickrec::data_of(action));
  }

  std::mt19937 dice;
  uint64_t fortune = UINT64_MAX - 1;
  Season season = Season::kSummer;
  Flags flags;
  std::string motto = "sow";
  std::vector<std::unique_ptr<Worker>> staff;
  Rider* courier;
  std::shared_ptr<Lease> lease, former_lease;
  Link guests;
  alignas(Sheep) std::byte pen[8 * sizeof(Sheep)]{};
  Sheep* flock = nullptr;
  std::deque<int> post;
  std::list<std::string> errands;
  std::forward_list<int> graves{1, 2};
  std::unordered_map<std::string, int> stores{{"seed corn", 1}};
  std::priority_queue<int> bills;
  std::vector<bool> gates = std::vector<bool>(71);
  std::optional<int> heir = 1;
  std::variant<int, std::string> weather = "sun";
  std::tuple<int, float> corner{1, 2};
  std::vector<std::function<void(int)>> chores;
  std::vector<Sheep> fields{5};
  Sheep* favourite;
  std::unique_ptr<int[]> cellar = std::make_unique<int[]>(50);
  std::vector<int> acres = std::vector<int>(10'000);
  std::any attic = std::array<int, 9>();
  std::pmr::vector<int> kitchen{1, 2};
};

TICKREC_GAME(Estate, "estate", 30);
