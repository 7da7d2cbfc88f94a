#include "base/error.hpp"

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace tickrec {

void fail_errno(std::string_view doing) {
  const int code = errno;
  const Cause cause = code == ENOSPC || code == EDQUOT ? Cause::kDiskFull : Cause::kSystem;
  fail(cause, "could not {}: {}", doing, std::generic_category().message(code));
}

void assertion_failed(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: assertion failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace tickrec
