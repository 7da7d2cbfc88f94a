// musl's maths leaves errno alone. These put glibc's reports of domain errors, poles and overflows
// in front of it. CMakeLists.txt lists the functions.
#include <cerrno>

namespace tickrec::ingame {
namespace {

template <typename Real, typename... Arguments>
Real reported(Real result, Arguments... arguments) {
  if (__builtin_isfinite(result)) [[likely]]
    return result;
  if (__builtin_isnan(result)) {
    if (!(__builtin_isnan(arguments) || ...)) errno = EDOM;
  } else if ((__builtin_isfinite(arguments) && ...)) {
    errno = ERANGE;
  }
  return result;
}

template <typename Real>
Real one_nan(Real value) {
  return __builtin_isnan(value) ? __builtin_nanf("") : value;
}

}  // namespace

#define DEFINE(Real, name, parameters, ...) \
  Real __musl_##name parameters;            \
  [[gnu::weak]] Real name parameters { return reported(__musl_##name(__VA_ARGS__), __VA_ARGS__); }
#define UNARY(name) DEFINE(double, name, (double x), x) DEFINE(float, name##f, (float x), x)
#define BINARY(name) \
  DEFINE(double, name, (double x, double y), x, y) DEFINE(float, name##f, (float x, float y), x, y)

extern "C" {
FUNCTIONS_THAT_FAIL

// libc's is exact, but the processor's instruction and its substitute give different NaNs.
double __real_fma(double x, double y, double z);
float __real_fmaf(float x, float y, float z);
double __wrap_fma(double x, double y, double z) { return one_nan(__real_fma(x, y, z)); }
float __wrap_fmaf(float x, float y, float z) { return one_nan(__real_fmaf(x, y, z)); }
}

}  // namespace tickrec::ingame
