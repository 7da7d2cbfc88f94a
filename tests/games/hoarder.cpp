// A game that keeps pointers in every way that a hand-over cannot follow. Its config chooses which
// way, and each macro that CMakeLists.txt defines makes one patch of it.
#include <algorithm>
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

struct World {
  static uint64_t heap_bytes(std::string_view way) { return way == "noise" ? 128 << 20 : 1 << 20; }

  World(uint64_t seed, std::string_view way) : coins(way == "noise" ? 5'000'000 : 4) {
    const auto function = reinterpret_cast<uint64_t>(&appraise);
    const auto coin = reinterpret_cast<uint64_t>(&coins[2]);
    if (way == "high tag") hidden = {function | 0xfff9ULL << 48};
    if (way == "low tag") hidden = {function | 1};
    if (way == "tagged coin") hidden = {coin | 1ULL << 63};
    if (way == "unaligned") hidden = {function << 24, function >> 40};
    if (way == "hash key") by_function[appraise] = 1;
    if (way == "tree key") by_coin[&coins[2]] = 1;
    if (way == "lambda") plan();
    if (way == "freed") free_a_pointer(function | 1);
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

  void step(uint64_t, tickrec::Actions) {
    for (const auto& chore : chores) chore(total);
  }

  int total = 0;
  std::vector<Coin> coins;
  std::vector<uint64_t> hidden;
  std::unordered_map<int (*)(int), int> by_function;
  std::map<Coin*, int> by_coin;
  std::vector<std::function<void(int&)>> chores;
};
TICKREC_DESCRIBE(World, total, coins);

}  // namespace hoarder

TICKREC_GAME(hoarder::World, "hoarder", 30);
