// The inverse trigonometric and hyperbolic functions of complex numbers. musl's lose every digit
// near zero and far from it, so these are Boost's, on top of musl's real functions.
#define BOOST_MATH_DOMAIN_ERROR_POLICY ignore_error
#define BOOST_MATH_OVERFLOW_ERROR_POLICY ignore_error
#include <boost/math/complex.hpp>

namespace tickrec::ingame {

#define DEFINE(Real, name, function)                             \
  [[gnu::weak]] __complex__ Real name(__complex__ Real z) {      \
    return boost::math::function(std::complex<Real>(z)).__rep(); \
  }
#define INVERSE(function) \
  DEFINE(double, c##function, function) DEFINE(float, c##function##f, function)

extern "C" {
void tickrec_complex_inverses() {}  // For enter.S to name.
INVERSE(acos)
INVERSE(acosh)
INVERSE(asin)
INVERSE(asinh)
INVERSE(atan)
INVERSE(atanh)
}

}  // namespace tickrec::ingame
