// A game that stores one word in each of many pages, which is the fastest way to make work for
// capture, and then does arithmetic.
#include <tickrec/game.hpp>

#include <array>
#include <vector>

#include "common/arithmetic.hpp"
#include "pages.hpp"
#include "synthetic/draws.hpp"

extern "C" {
[[gnu::visibility("default")]] TICKREC_OUTSIDE games::ArithmeticHook exported_stopwatch = nullptr;
}

namespace tickrec::bench {

struct alignas(4096) Page {
  std::array<uint64_t, 512> words;
};
TICKREC_DESCRIBE(Page, words);

PagesConfig parse(std::string_view bytes) {
  PagesConfig config{};
  if (bytes.size() != sizeof config) tickrec_fail("this game's config has the wrong size");
  std::memcpy(&config, bytes.data(), sizeof config);
  return config;
}

struct World {
  static uint64_t heap_bytes(std::string_view config) {
    return parse(config).world_bytes + 2 * sizeof(Page);  // For this object, and for alignment.
  }

  World(uint64_t seed, std::string_view config_bytes)
      : config(parse(config_bytes)), pages(config.world_bytes / sizeof(Page)) {
    synthetic::Draws draws(seed);
    for (Page& page : pages) {
      // Every other word, so that it compresses as a real world does.
      for (size_t i = 0; i < page.words.size(); i += 2) page.words[i] = draws.next();
    }
  }

  void step(uint64_t number, Actions /*actions*/) {
    write(number);
    if (exported_stopwatch != nullptr) exported_stopwatch(true);
    worked = games::do_arithmetic(worked, config.operations);
    if (exported_stopwatch != nullptr) exported_stopwatch(false);
  }

  std::pair<Pattern, size_t> shape_of(uint64_t step) const {
    using enum Pattern;
    if (config.pattern == kSplitRewrite && step % 200 < 40) return {kScattered, 100};
    if (config.pattern != kRewrite && config.pattern != kSplitRewrite)
      return {config.pattern, config.pages};
    return {kClustered, step % 10 == 1 ? pages.size() : config.pages};
  }

  void write(uint64_t step) {
    synthetic::Draws draws(step);
    const auto [pattern, count] = shape_of(step);
    if (pattern == Pattern::kSweep) first += count;
    if (pattern == Pattern::kClustered) first = draws.below(pages.size() / 20 + 1);
    const uint64_t word = draws.next();
    for (size_t i = 0; i < count; ++i) {
      const size_t page =
          (pattern == Pattern::kScattered ? draws.next() : first + i) % pages.size();
      ++pages[page].words[(word + page) % pages[page].words.size()];
    }
  }

  PagesConfig config;
  std::vector<Page> pages;
  uint64_t first = 0;
  uint64_t worked = 0;
};
TICKREC_DESCRIBE(World, pages, first, worked);

}  // namespace tickrec::bench

TICKREC_GAME(tickrec::bench::World, "pages", 30);
