#pragma once

#include <string>

#include "state/types/both.hpp"

namespace tickrec::types {

// One place at which a walk found two worlds unequal.
struct Finding {
  enum class Weight : uint8_t {
    kDiffers,
    kNumberDiffers,  // In a plain integer, which a renumbered enum or table could explain.
    kNewEnumerator,  // The patched world has a value of an enum's that the original lacks.
    kUnsettled,
    kRedefined,  // Code or a constant.
  };

  Weight weight;
  std::string path;
  Both<std::string> texts;
  std::string reason;  // Why it is unsettled, as a clause.
};

}  // namespace tickrec::types
