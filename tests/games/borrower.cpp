// A game that uses libc and the C++ runtime in every ordinary way. After each it copies a temporary
// with unset bytes into its world. Its config chooses one habit, or with none it has them all.
#include <search.h>
#include <ucontext.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <charconv>
#include <clocale>
#include <cmath>
#include <complex>
#include <csetjmp>
#include <cstdio>
#include <iostream>
#include <memory_resource>
#include <mutex>
#include <system_error>

#include "tickrec/game.hpp"

namespace borrower {

using Route = std::array<uint64_t, 400>;  // Longer than libc's frames are deep.
std::array<std::optional<Route>, 16> routes;
size_t routes_kept = 0;

[[gnu::noinline]] void keep(const std::optional<Route>& route) {
  asm volatile("" : : "r"(&route) : "memory");
  std::memcpy(static_cast<void*>(&routes[routes_kept++ % routes.size()]), &route, sizeof route);
}

[[gnu::noinline]] void keep_a_temporary() { keep(std::nullopt); }

void expect(bool holds, const char* otherwise) {
  if (!holds) tickrec_fail(otherwise);
}

// So that the compiler cannot work the result out.
template <typename Value>
Value hidden(Value value) {
  volatile Value copy = value;
  return copy;
}

int compare_numbers(const void* one, const void* other) {
  keep_a_temporary();
  return *static_cast<const int*>(one) - *static_cast<const int*>(other);
}

void sort_and_search(uint64_t number) {
  static constexpr std::array kKeys{4, 1, 3, 2};
  std::array numbers = kKeys;
  std::qsort(numbers.data(), numbers.size(), sizeof(int), compare_numbers);
  const void* found =
      hidden(&bsearch)(&kKeys[2], numbers.data(), numbers.size(), sizeof(int), compare_numbers);
  expect(found == &numbers[2], "3 was not third");
  static void* tree = nullptr;
  tsearch(&kKeys[number % kKeys.size()], &tree, compare_numbers);
}

void unwind(uint64_t number) {
  struct Guard {
    ~Guard() { keep_a_temporary(); }
  };
  try {
    const Guard guard;
    throw std::system_error(static_cast<int>(number % 200), std::generic_category());
  } catch (const std::system_error& error) {
    expect(number % 200 != ENOENT || std::string(error.what()) == "No such file or directory",
           error.what());
  }
}

void convert(uint64_t number) {
  char* text = nullptr;
  expect(asprintf(&text, "%lu%s5", number, std::localeconv()->decimal_point) > 0, "no text");
  long double value = 0;
  std::from_chars(text, text + std::strlen(text), value);
  expect(value == number + 0.5L, text);
  std::free(text);
  static tm date;
  const auto day = static_cast<time_t>(number * 86400);
  date = *std::gmtime(&day);
  expect(timegm(&date) == day, "the date changed");
}

// Each comes back in other registers.
void take_results(uint64_t /*number*/) {
  expect(ldiv(hidden(17L), 5).rem == 2, "a remainder was lost");
  expect(std::tanh(std::complex(0.0, hidden(1.0))).imag() > 1.5, "an imaginary part was lost");
  expect(std::fmod(hidden(7.5L), 2.0L) == 1.5L, "a long double was lost");
  expect(std::fmod(hidden(7.5F), 2.0F) == 1.5F && std::lround(hidden(2.5)) == 3, "bad rounding");
  expect(std::atof(hidden("0.25")) == 0.25 && std::strtof(hidden("2"), nullptr) == 2, "misread");
  expect(std::memcmp("a", "z", hidden(1)) < 0 && std::memcmp("z", "a", hidden(1)) > 0,
         "misordered");
}

void read_errno(uint64_t /*number*/) {
  const auto after = [](auto call) {
    errno = 0;
    hidden(call());
    return errno;
  };
  for (int time = 0; time < 2; ++time) {
    expect(after([] { return std::ldexp(1, hidden(5000)); }) == ERANGE, "ldexp() set no errno");
    expect(after([] { return std::exp(hidden(5000.0)); }) == ERANGE, "exp() set no errno");
    expect(after([] { return std::log(hidden(-1.0F)); }) == EDOM, "log() set no errno");
    expect(after([] { return std::sqrt(hidden(-1.0)); }) == EDOM, "sqrt() set no errno");
    expect(after([] { return std::pow(hidden(2.0), 0.5); }) == 0, "pow() set errno");
    expect(after([] { return close(-1); }) == EBADF, "close() set no errno");
  }
}

void keep_addresses(uint64_t number) {
  static double (*const in_a_table[])(double, double) = {fmod, remainder};
  static double (*kept)(double, double) = fmod;
  static FILE* log = stderr;
  expect(kept(7, 4) == (number % 2 == 1 ? 3 : -1), "the wrong function was kept");
  kept = in_a_table[number % 2];
  expect(fileno(log) == STDERR_FILENO && std::fputs(hidden(""), log) >= 0, "the log is lost");
  expect(std::cout.flush().good(), "cout failed");
}

void do_once(uint64_t /*number*/) {
  const auto flag = std::make_unique<std::once_flag>();
  const size_t before = routes_kept;
  for (int time = 0; time < 2; ++time) std::call_once(*flag, keep_a_temporary);
  expect(routes_kept == before + 1, "it was not done once");
}

void jump(uint64_t /*number*/) {
  sigjmp_buf place;
  if (sigsetjmp(place, 1) == 0) siglongjmp(place, 1);
}

void use_a_pool(uint64_t number) {
  static std::pmr::unsynchronized_pool_resource pool;
  if (number == 1) std::pmr::set_default_resource(&pool);
  expect(std::pmr::vector<int>(number).get_allocator().resource() == &pool, "the pool is lost");
}

ucontext_t main_context, fibre_context;
int laps_left = 0;

void run_laps(int a, int b, int c, int d, int e, int f, int g, int laps) {
  expect(a + b + c + d + e + f + g == 28, "a fibre lost an argument");
  for (laps_left = laps; --laps_left > 0; swapcontext(&fibre_context, &main_context)) {
    unwind(laps_left);
    convert(laps_left);
  }
}

void run_a_fibre(uint64_t /*number*/) {
  static std::vector<char> stack(128 << 10);
  if (laps_left == 0) {
    getcontext(&fibre_context);
    fibre_context.uc_stack = {stack.data(), 0, stack.size()};
    fibre_context.uc_link = &main_context;
    makecontext(&fibre_context, reinterpret_cast<void (*)()>(run_laps), 8, 1, 2, 3, 4, 5, 6, 7, 7);
  }
  swapcontext(&main_context, &fibre_context);
}

// Whatever the server's locale is.
void use_the_c_locale(uint64_t /*number*/) { expect(MB_CUR_MAX == 1, "the locale is not C"); }

constexpr std::pair<std::string_view, void (*)(uint64_t)> kHabits[] = {
    {"sort", sort_and_search},   {"unwind", unwind},
    {"convert", convert},        {"results", take_results},
    {"errno", read_errno},       {"addresses", keep_addresses},
    {"once", do_once},           {"jump", jump},
    {"pool", use_a_pool},        {"fibre", run_a_fibre},
    {"locale", use_the_c_locale}};

struct World {
  static uint64_t heap_bytes(std::string_view) { return 1 << 20; }
  World(uint64_t, std::string_view config) : only(config) {}

  void step(uint64_t number, tickrec::Actions) {
#ifdef NEW_IMPORT
    hidden(hidden(number) == 0 ? std::strspn(only.c_str(), hidden("abc")) : 0);
#endif
    for (const auto& [name, habit] : kHabits) {
      if (!only.empty() && only != name) continue;
      habit(number);
      keep_a_temporary();
    }
    ++steps;
  }

  std::string only;
  int steps = 0;
};
TICKREC_DESCRIBE(World, only, steps);

}  // namespace borrower

TICKREC_GAME(borrower::World, "borrower", 30);
