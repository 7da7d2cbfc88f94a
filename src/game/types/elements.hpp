// The one place that knows how libstdc++ lays out its containers.
#pragma once

#include <vector>

#include "game/types/world_view.hpp"

namespace tickrec::types {

// Where a container's elements are. A string's elements are its bytes.
struct Elements {
  uint64_t count = 0;
  uint64_t stride = 1;
  // If they lie side by side: where they start, and how many there is room for.
  uint64_t first = 0;
  uint64_t capacity = 0;
  // If they do not: where each one is.
  std::vector<uint64_t> scattered;

  uint64_t address(uint64_t index) const {
    return scattered.empty() ? first + index * stride : scattered[index];
  }
};

// `type` embeds or owns elements. Throws kDamaged if they would not all be readable.
Elements elements_of(const WorldView& world, const Type& type, uint64_t address);

// The bytes of a node of a map or set that come before its element.
uint64_t node_header_bytes(const Type& container);

}  // namespace tickrec::types
