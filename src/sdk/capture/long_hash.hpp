#pragma once

#include <cstdint>

#include "base/bytes.hpp"

namespace tickrec::capture {

struct LongHash {
  uint64_t low = 0;
  uint64_t high = 0;
};

// XXH3-128, with AVX2 if the processor has it.
LongHash long_hash(BytesView bytes);

}  // namespace tickrec::capture
