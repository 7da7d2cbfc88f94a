#include "base/error.hpp"

#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "base/log_output.hpp"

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
  log::write_to_stderr(fmt::format("{}:{}: assertion failed: {}\n", file, line, condition));
  log::finish_writing();
  std::abort();
}

}  // namespace tickrec
