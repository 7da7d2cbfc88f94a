// A game whose world sums up what libc answers, for every kind of import that the doctor lets pass
// although the machine could have a say in it. Its config chooses the kind.
#include <array>
#include <cfloat>
#include <clocale>
#include <cmath>
#include <complex>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <iomanip>
#include <sstream>

#include "tickrec/game.hpp"

namespace traveller {

uint64_t sum = 0;

void add(std::string_view bytes) {
  for (const char byte : bytes) sum = sum * 31 + static_cast<unsigned char>(byte);
}

template <typename... Values>
void add_values(Values... values) {
  (add({reinterpret_cast<const char*>(&values), sizeof values}), ...);
}

constexpr std::array<double, 8> kSpecial{0, -0.0, INFINITY, -INFINITY, NAN, -NAN, DBL_TRUE_MIN, 1};

template <typename Real>
void compute_real(Real x, Real y, Real z) {
  using namespace std;
  add_values(sin(x), cos(x), tan(x), asin(x), acos(x), atan(x), atan2(x, y), sinh(x), cosh(x),
             tanh(x), asinh(x), acosh(x), atanh(x), exp(x), exp2(x), expm1(x), log(x), log2(x),
             log10(x), log1p(x), pow(x, y), sqrt(x), cbrt(x), hypot(x, y), erf(x), erfc(x),
             lgamma(x), tgamma(x), j0(x), j1(x), jn(3, x), y0(x), y1(x), yn(3, x));
  add_values(ceil(x), floor(x), trunc(x), round(x), rint(x), nearbyint(x), lround(x), fmod(x, y),
             remainder(x, y), fmin(x, y), fmax(x, y), fdim(x, y), fma(x, y, z), nextafter(x, y));
}

template <typename Real>
void compute_complex(Real x, Real y, Real z) {
  const std::complex<Real> c(x, y);
  add_values(sin(c), cos(c), tan(c), asin(c), acos(c), atan(c), sinh(c), cosh(c), tanh(c), asinh(c),
             acosh(c), atanh(c), exp(c), log(c), log10(c), sqrt(c), pow(c, std::complex(z, x)),
             abs(c), arg(c), proj(c));
}

template <void (*kDouble)(double, double, double), void (*kFloat)(float, float, float)>
void compute(uint64_t number) {
  const auto both = [](double x, double y, double z) {
    kDouble(x, y, z);
    kFloat(static_cast<float>(x), static_cast<float>(y), static_cast<float>(z));
  };
  for (int k = 0; k < 64; ++k) {
    both(static_cast<double>(number * 64 + k) / 1973, 0.3 + k / 77.0, -1.7);
    both(kSpecial[k % 8], kSpecial[k / 8], kSpecial[number % 8]);
  }
}

// Each is its argument, or a known angle, where musl's versions give zero or infinity.
void invert_extremes(uint64_t number) {
  const std::complex tiny(1e-20 * static_cast<double>(number), 1e-21);
  for (const auto& near : {asin(tiny), asinh(tiny), atan(tiny), atanh(tiny)}) {
    if (!(abs(near / tiny - 1.0) < 1e-15)) tickrec_fail("an inverse is wrong near zero");
  }
  const std::complex huge(0.0, 1e30 * static_cast<double>(number));
  if (!(std::abs(asin(huge).imag() - std::log(2 * huge.imag())) < 1e-12) ||
      !(std::abs(acosh(-huge).imag() + M_PI / 2) < 1e-12)) {
    tickrec_fail("an inverse is wrong far from zero");
  }
}

void format_times(uint64_t number) {
  const tm parts{.tm_sec = static_cast<int>(number % 60), .tm_mday = 2, .tm_year = 70};
  std::array<char, 64> text{};
  std::strftime(text.data(), text.size(), "%s %Z %%s %H", &parts);
  std::ostringstream stream;
  stream << std::put_time(&parts, "%s %Z %%s %H");
  const std::string expected = std::to_string(86400 + number % 60) + " GMT %s 00";
  if (text.data() != expected || stream.str() != expected) tickrec_fail(text.data());
}

void read_input(uint64_t /*number*/) {
  FILE* const file = std::fopen("/etc/passwd", "r");
  add_values(file != nullptr, std::ifstream("/etc/passwd").get(), std::getc(stdin));
}

void ask_for_locales(uint64_t /*number*/) {
  for (const char* name : {"", "C.UTF-8"}) {
    const locale_t locale = newlocale(LC_ALL_MASK, name, nullptr);
    add_values(locale != nullptr && iswalpha_l(L'é', locale) != 0);
    if (locale != nullptr) freelocale(locale);
  }
}

void split_across_steps(uint64_t number) {
  static std::string words = std::string(1000, 'a');
  for (size_t gap = 1; number == 1 && gap < words.size(); gap += 2) words[gap] = ' ';
  add_values(std::strtok(number == 1 ? words.data() : nullptr, " ") != nullptr);
}

void read_the_last_steps_sign(uint64_t number) {
  add_values(signgam);
  add_values(std::lgamma(-0.5 / static_cast<double>(number)));
  if (signgam != -1) tickrec_fail("lgamma() did not give its sign");
}

constexpr std::pair<std::string_view, void (*)(uint64_t)> kKinds[] = {
    {"real", compute<compute_real, compute_real>},
    {"complex", compute<compute_complex, compute_complex>},
    {"inverses", invert_extremes},
    {"times", format_times},
    {"input", read_input},
    {"locales", ask_for_locales},
    {"tokens", split_across_steps},
    {"sign", read_the_last_steps_sign}};

struct World {
  static uint64_t heap_bytes(std::string_view) { return 1 << 20; }
  World(uint64_t, std::string_view config) : only(config) {}

  void step(uint64_t number, tickrec::Actions) {
    for (const auto& [name, ask] : kKinds) {
      if (only.empty() || only == name) ask(number);
    }
    answers = sum;
  }

  std::string only;
  uint64_t answers = 0;
};
TICKREC_DESCRIBE(World, only, answers);

}  // namespace traveller

TICKREC_GAME(traveller::World, "traveller", 30);
