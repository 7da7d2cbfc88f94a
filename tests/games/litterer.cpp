// A game that calls libc, and then copies temporaries with unset bytes into its world.
#include <array>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <optional>
#include <stdexcept>
#include <variant>

#include "tickrec/game.hpp"

namespace litterer {

using Route = std::array<uint64_t, 400>;  // Longer than libc's frames are deep.

[[gnu::noinline]] void write_log(uint64_t step) {
  const std::string line = "this game has reached step " + std::to_string(step);
  static_cast<void>(std::fprintf(stderr, "%.0s", line.c_str()));
}

struct World {
  static uint64_t heap_bytes(std::string_view) { return 16 << 20; }
  World(uint64_t, std::string_view) {}

  void step(uint64_t number, tickrec::Actions) {
    call_libc(number);
    keep_temporaries();
  }

  [[gnu::noinline]] void call_libc(uint64_t number) {
    if (number % 5 == 0) {
      // More arguments than fit in registers.
      std::array<char, 64> text{};
      static_cast<void>(std::snprintf(text.data(), text.size(), "%d %d %d %d %d %s %.1Lf %.1f", 1,
                                      2, 3, 4, 5, "six", 7.0L, 8.0));
      if (std::string_view(text.data()) != "1 2 3 4 5 six 7.0 8.0") tickrec_fail(text.data());
    } else if (number % 5 == 1) {
      total += std::strtod(std::to_string(static_cast<double>(number) / 8).c_str(), nullptr);
    } else if (number % 5 == 2) {
      try {
        throw std::runtime_error("no route");
      } catch (const std::runtime_error&) {
        ++total;
      }
    } else if (number % 5 == 3) {
      const auto shared = std::make_shared<double>(total);
      total += *std::shared_ptr(shared) / 64;
    } else {
      const tickrec::OutsideWorld outside;
      write_log(number);
    }
  }

  [[gnu::noinline]] void keep_temporaries() {
    const auto keep = [](auto& list, auto&& temporary) { list.push_back(temporary); };
    keep(routes, std::optional<Route>());
    keep(orders, std::variant<int, Route>(7));
  }

  double total = 0;
  std::vector<std::optional<Route>> routes;
  std::vector<std::variant<int, Route>> orders;
};
TICKREC_DESCRIBE(World, total);

}  // namespace litterer

TICKREC_GAME(litterer::World, "litterer", 30);
