// logl(), which libstdc++'s random distributions call unless the compiler folds it. libc's uses an
// x87 instruction on which processors disagree. This works in 128 bits, in software.
#include <cerrno>
#include <cmath>

namespace tickrec::ingame {
namespace {

// log((1 + ratio) / (1 - ratio)), for a ratio of a third at most.
constexpr __float128 series_of(__float128 ratio) {
  __float128 sum = ratio, power = ratio;
  for (int odd = 3;; odd += 2) {
    const __float128 next = sum + (power *= ratio * ratio) / odd;
    if (next == sum) return 2 * sum;
    sum = next;
  }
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
