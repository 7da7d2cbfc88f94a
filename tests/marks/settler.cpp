// A game with a large world, which grows in each step that has an action. The step fills what is
// new, in a loop that is mostly marks but spends most of its time in page faults.
#include <x86intrin.h>

#include <tickrec/game.hpp>

#include <memory>
#include <vector>

namespace settler {

constexpr size_t kHomelandBytes = 64 << 20;  // Too much to scan between two steps.
constexpr size_t kPageWords = 1024;
constexpr size_t kLandPages = 2048;
constexpr size_t kContinentPages = 16384;
// About 4 ms. A slow machine fills less, and does not take longer.
constexpr uint64_t kMostCycles = 10'000'000;

struct World {
  World(uint64_t /*seed*/, std::string_view /*config*/) : homeland(kHomelandBytes, 1) {}

  void step(uint64_t number, tickrec::Actions actions) {
    if (actions.empty()) return;
    if (tickrec::data_of(*actions.begin()) == "continent")
      return settle(kContinentPages, UINT64_MAX, number);
    settle(kLandPages, __rdtsc() + kMostCycles, number);
  }

  void settle(size_t pages, uint64_t last_cycle, uint64_t number) {
    lands.push_back(std::make_unique_for_overwrite<uint32_t[]>(pages * kPageWords));
    volatile uint32_t* word = lands.back().get();
    for (size_t page = 0; page < pages && __rdtsc() < last_cycle; ++page) {
      for (const volatile uint32_t* const last = word + kPageWords; word != last; ++word)
        *word = static_cast<uint32_t>(number);
    }
  }

  std::vector<char> homeland;
  std::vector<std::unique_ptr<uint32_t[]>> lands;
};

}  // namespace settler

TICKREC_GAME(settler::World, "settler", 30);
