// logl(), which libstdc++'s random distributions call unless the compiler folds it. libc's uses an
// x87 instruction on which processors disagree. This works in 128 bits, in software.
#include <cerrno>
#include <cmath>

namespace tickrec::ingame {
namespace {

// log((1 + ratio) / (1 - ratio)), for a ratio of a third at most.
constexpr __float128 series_of(__float128 ratio) {
  __float128 sum = ratio, power = ratio;
  // Not until the sum stays the same, which it never does if the game rounds upwards.
  for (int odd = 3; power * power > ratio * ratio * 0x1p-240; odd += 2)
    sum += (power *= ratio * ratio) / odd;
  return 2 * sum;
}

constexpr __float128 kLogOfTwo = series_of(__float128{1} / 3);

}  // namespace

extern "C" {

void tickrec_long_logarithm() {}  // For enter.S to name.

[[gnu::weak]] long double logl(long double x) noexcept {
  if (x <= 0) {
    errno = x == 0 ? ERANGE : EDOM;
    return x == 0 ? -HUGE_VALL : NAN;
  }
  if (!std::isfinite(x)) return x;
  int exponent = 0;
  __float128 fraction = std::frexp(x, &exponent);
  if (fraction < M_SQRT1_2) fraction *= 2, --exponent;
  return static_cast<long double>(exponent * kLogOfTwo +
                                  series_of((fraction - 1) / (fraction + 1)));
}

}  // extern "C"
}  // namespace tickrec::ingame
