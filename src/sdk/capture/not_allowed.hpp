#pragma once

#include <cerrno>
#include <cstring>

#include "base/error.hpp"

namespace tickrec::capture {

// Throws kSystem for a call that tracking needs, and that has just failed.
[[noreturn]] inline void not_allowed(std::string_view what, std::string_view remedy) {
  fail(Cause::kSystem, "{} is not available ({}); {}", what, std::strerror(errno), remedy);
}

}  // namespace tickrec::capture
