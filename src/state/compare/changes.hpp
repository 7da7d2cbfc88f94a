#pragma once

#include <cstdint>
#include <vector>

namespace tickrec::types {

// Bytes that may have changed, counted from the world's start.
struct Change {
  uint64_t begin;
  uint64_t end;
};
using Changes = std::vector<Change>;

}  // namespace tickrec::types
