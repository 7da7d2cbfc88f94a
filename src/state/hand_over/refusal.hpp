#pragma once

#include <string>

#include "base/error.hpp"
#include "base/text.hpp"

namespace tickrec::types {

// Throws kRefused. `reason` is a clause, such as "Foo changed".
[[noreturn]] inline void refuse_hand_over(const std::string& reason) {
  fail(Cause::kRefused, "{}", printable(reason));
}

}  // namespace tickrec::types
