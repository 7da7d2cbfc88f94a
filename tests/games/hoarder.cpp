// A game that keeps pointers in every way that a hand-over cannot follow. Its config chooses which
// way, and each macro that CMakeLists.txt defines makes one patch of it.
#include <algorithm>
#include <array>
#include <functional>
#include <random>

#include "tickrec/game.hpp"

namespace hoarder {

struct Coin {
#ifdef NEW_FIELD
  int year = 0;
#endif
  int worth = 1;
};
#ifdef NEW_FIELD
TICKREC_DESCRIBE(Coin, year, worth);
#else
TICKREC_DESCRIBE(Coin, worth);
#endif

[[gnu::aligned(16)]] int appraise(int worth) { return 2 * worth; }
#ifdef GENEROUS
[[gnu::aligned(16), gnu::used, gnu::retain]] int tax(int worth) { return worth / 5; }
#endif
[[gnu::aligned(16)]] int discount(int worth) { return worth / 2; }
#ifdef GENEROUS
const volatile int kGift[50] = {7};
int gift[50] = {1};
#endif

// The patch puts something between each pair.
[[gnu::no_reorder]] const int kLowPrices[3] = {1, 2, 3};
[[gnu::no_reorder]] int first_purse[3] = {4, 5, 6};
#ifdef GENEROUS
[[gnu::no_reorder, gnu::used, gnu::retain]] const int kMiddlePrices[9] = {9};
[[gnu::no_reorder, gnu::used, gnu::retain]] int spare_purse[9] = {9};
#endif
[[gnu::no_reorder]] const int kHighPrices[3] = {10, 20, 30};
[[gnu::no_reorder]] int second_purse[3] = {40, 50, 60};

uint64_t address_of(const void* pointer) { return reinterpret_cast<uint64_t>(pointer); }
int read_at(const void* base, uint64_t offset) {
  volatile uint64_t address = address_of(base);
  return *reinterpret_cast<const int*>(address + offset);
}

struct Tween {
  int Coin::* field;
};
const char kConstantKey = 'k';
int global_key = 0;

// A table of the game's own, with addresses for keys, as Lua's are.
struct Registry {
  size_t slot_of(const void* key) const { return reinterpret_cast<uint64_t>(key) % keys.size(); }
  void add(const void* key) { keys[slot_of(key)] = key; }
  bool has(const void* key) const { return keys[slot_of(key)] == key; }

  std::array<const void*, 1021> keys{};
};

struct World {
  static uint64_t heap_bytes(std::string_view way) { return way == "noise" ? 128 << 20 : 1 << 20; }

  World(uint64_t seed, std::string_view way) : coins(way == "noise" ? 5'000'000 : 4) {
    const auto function = reinterpret_cast<uint64_t>(&appraise);
    const auto coin = reinterpret_cast<uint64_t>(&coins[2]);
    if (way == "high tag") hidden = {function | 0xfff9ULL << 48};
    if (way == "integer") hidden = {function};
    if (way == "low tag") hidden = {function | 1};
    if (way == "tagged coin") hidden = {coin | 1ULL << 63};
    if (way == "unaligned") hidden = {function << 24, function >> 40};
    if (way == "hash key") by_function[appraise] = 1;
    if (way == "tree key") by_coin[&coins[2]] = 1;
    if (way == "lambda") plan();
    if (way == "freed") free_a_pointer(function | 1);
    if (way == "offset") offset = reinterpret_cast<uint64_t>(&discount) - function;
    if (way == "constant offset") price_offset = address_of(kHighPrices) - address_of(kLowPrices);
    if (way == "global offset") purse_offset = address_of(second_purse) - address_of(first_purse);
    if (way == "hash") hash = hash_of(reinterpret_cast<void*>(&appraise));
    if (way == "visible hash")
      total = static_cast<int>(hash_of(reinterpret_cast<void*>(&appraise)) / 4);
    if (way == "constant key") registry.add(&kConstantKey);
    if (way == "global key") registry.add(&global_key);
    if (way == "coin key") registry.add(&coins[2]);
    if (way == "noise") {
      hidden.resize(5'000'000);
      std::ranges::generate(hidden, std::mt19937_64(seed));
    }
  }

  void free_a_pointer(uint64_t pointer) {
    hidden.assign(64, pointer);
    hidden = std::vector<uint64_t>(128);
  }

  void plan() {
#ifdef NEW_LAMBDA
    chores.emplace_back([](int& sum) { sum = 0; });
#endif
#ifdef SWAPPED_LAMBDAS
    chores.emplace_back([](int& sum) { sum ^= 5; });
#endif
#ifdef EDITED_LAMBDA
    chores.emplace_back([](int& sum) { sum += 1000 + sum / 7; });
#else
    chores.emplace_back([](int& sum) { sum += 3; });
#endif
#ifndef SWAPPED_LAMBDAS
    chores.emplace_back([](int& sum) { sum ^= 5; });
#endif
  }

  // The table moves to pages that have held no pointer so far.
  void add_a_distant_chore() {
    chores.reserve(4096);
    chores.push_back(chores.front());
  }

  static uint32_t hash_of(const void* address) {
    return reinterpret_cast<uint64_t>(address) * 0x9e3779b97f4a7c15 >> 32;
  }

  void use_hidden_addresses() {
    const auto function = reinterpret_cast<uint64_t>(&appraise);
    if (offset != 0) total += reinterpret_cast<int (*)(int)>(function + offset)(10);
    total += read_at(kLowPrices, price_offset) + read_at(first_purse, purse_offset);
    total += hash == hash_of(reinterpret_cast<void*>(&appraise));
    total += registry.has(&kConstantKey) + registry.has(&global_key) + registry.has(&coins[2]);
  }

  void step(uint64_t number, tickrec::Actions) {
    if (number == 120 && !chores.empty()) add_a_distant_chore();
    if (number >= 150) use_hidden_addresses();
#ifdef GENEROUS
    if (number == 160) total += kGift[0] + gift[0]++;
#endif
    for (const auto& chore : chores) chore(total);
  }

  int total = 0;
  std::vector<Coin> coins;
  std::vector<uint64_t> hidden;
  uint64_t offset = 0;
  uint64_t price_offset = 0;
  uint64_t purse_offset = 0;
#ifdef TWEEN
  std::vector<Tween> tweens{{&Coin::worth}};
#endif
  uint32_t hash = 0;
  Registry registry;
  std::unordered_map<int (*)(int), int> by_function;
  std::map<Coin*, int> by_coin;
  std::vector<std::function<void(int&)>> chores;
};
TICKREC_DESCRIBE(World, total, coins);

}  // namespace hoarder

TICKREC_GAME(hoarder::World, "hoarder", 30);
