#include "base/error.hpp"

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace tickrec {

void fail_errno(std::string_view doing) {
  const int code = errno;
  Cause cause = code == ENOSPC ? Cause::kDiskFull : Cause::kSystem;
#ifdef EDQUOT  // Windows has none.
  if (code == EDQUOT) cause = Cause::kDiskFull;
#endif
  fail(cause, "could not {}: {}", doing, std::generic_category().message(code));
}

void assertion_failed(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: assertion failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace tickrec
