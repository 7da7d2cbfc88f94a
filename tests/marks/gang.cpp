// A game whose step is one long parallel loop of stores. An action says what kind.
#include <tickrec/game.hpp>
#include <tickrec/jobs.hpp>

#include <array>

#include "game/runtime/cards.hpp"

namespace gang {

constexpr size_t kJobs = 16;

struct alignas(4096) Plot {
  std::array<volatile uint64_t, 512> cells{};
};

// Short functions that follow each other closely need detours with two jumps.
[[gnu::noinline]] uint64_t stir(uint64_t value) { return value * 6364136223846793005 + 1; }
[[gnu::noinline]] void sow(Plot& plot, uint64_t value) { plot.cells[value >> 55] = value; }
[[gnu::noinline]] uint64_t tend(Plot& plot, uint64_t value) {
  value = stir(stir(stir(value)));
  sow(plot, value);
  return stir(value);
}

// Returns whether its stores stopped leaving marks, in far less time than it gives them.
[[gnu::noinline]] bool outlast_marks(Plot& plot) {
  const auto cell = reinterpret_cast<uint64_t>(plot.cells.data());
  volatile uint8_t& card = tickrec::game::cards::byte_at(tickrec::game::cards::card_address(cell));
  for (int count = 0; count < 1'000'000'000; ++count) {
    card = 0;
    plot.cells[0] = 1;
    if (card == 0) return true;
  }
  return false;
}

struct World {
  World(uint64_t /*seed*/, std::string_view /*config*/) {}

  void step(uint64_t number, tickrec::Actions actions) {
    const std::string_view kind = tickrec::data_of(actions[0]);
    tickrec::parallel_for(kJobs, [&](size_t job) {
      if (kind == "calls") {
        uint64_t value = number + job;
        for (int count = 0; count < 200'000; ++count) value = tend(plots[job], value);
      } else if (kind == "stores" || job == 1) {
        if (!outlast_marks(plots[job])) tickrec_fail("a job kept its marks");
      } else if (job == 0) {
        while (plots[1].cells[0] == 0) {  // So another thread has that job, and this one waits.
        }
      }
    });
    for (Plot& plot : plots) plot.cells[0] = 0;
  }

  std::array<Plot, kJobs> plots;
};

}  // namespace gang

TICKREC_GAME(gang::World, "gang", 30);
