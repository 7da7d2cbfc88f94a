// A game that calls libc, and then copies temporaries with unset bytes into its world.
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <optional>
#include <regex>
#include <sstream>
#include <stdexcept>
#include <variant>

#include "tickrec/game.hpp"

extern "C" int count_letters(const char* text);  // In litterer_library.c.

namespace litterer {

using Route = std::array<uint64_t, 400>;  // Longer than libc's frames are deep.

[[gnu::noinline]] void write_log(uint64_t step) {
  const std::string line = "this game has reached step " + std::to_string(step);
  static_cast<void>(std::fprintf(stderr, "%.0s", line.c_str()));
}

void expect(bool holds, const char* otherwise) {
  if (!holds) tickrec_fail(otherwise);
}

#if defined(ERRNO) || defined(ERRNO_UNOPTIMISED)
// As a function does that needs them all.
[[gnu::noinline]] void save_registers() {
  __builtin_unwind_init();
  asm volatile("");
}

[[gnu::noinline]] void close_no_file() {
  errno = 0;
  expect(close(-1) == -1 && errno == EBADF, "close() did not set errno");
}

[[gnu::noinline, gnu::flatten]] void litter(uint64_t number) {
  if (number % 4 == 0) {
    const int first = std::stoi(std::to_string(number));
    save_registers();  // One of which still holds errno's address.
    expect(first == static_cast<int>(number), "stoi misread");
  } else if (number % 4 == 1) {
    errno = EDOM;
    expect(std::stod("2.5") == 2.5 && errno == EDOM, "stod changed errno");
  } else if (number % 4 == 2) {
    for (int time = 0; time < 2; ++time) {
      errno = 0;
      static_cast<void>(std::strtol("99999999999999999999", nullptr, 10));
      expect(errno == ERANGE, "strtol() did not set errno");
    }
  } else {
    const tickrec::OutsideWorld outside;
    close_no_file();
    close_no_file();
  }
}
#elif defined(STREAMS) || defined(STREAMS_UNOPTIMISED)
[[gnu::noinline]] void litter(uint64_t number) {
  if (number % 7 == 0) {
    expect(std::regex_match("gate", std::regex("[a-z]+")), "a regex did not match");
  } else if (number % 2 == 0) {
    std::ostringstream out;
    out << 2.5 << ' ' << 0.25F << ' ' << 7;
    expect(out.str() == "2.5 0.25 7", "a stream miswrote");
  } else {
    std::istringstream in(" 2.5 word");
    double value = 0;
    std::string word;
    expect(in >> value >> word && value == 2.5 && word == "word", "a stream misread");
  }
}
#elif defined(LIBRARY) || defined(LIBRARY_UNOPTIMISED)
[[gnu::noinline]] void litter(uint64_t number) {
  const bool has_digit = number % 2 == 0;
  expect(count_letters(has_digit ? "ab3" : "aB, c") == (has_digit ? -1 : 2), "it miscounted");
}
#else
void litter(uint64_t) {}
#endif

struct World {
  static uint64_t heap_bytes(std::string_view) { return 32 << 20; }
  World(uint64_t, std::string_view) {}

  void step(uint64_t number, tickrec::Actions) {
    call_libc(number);
    keep_temporaries();
    litter(number);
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
      total += std::stoi(std::to_string(number));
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
