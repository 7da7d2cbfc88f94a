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

// Of an array, an optional, a string or a container. The `count` of a vector<bool> is of its bits.
// Throws kDamaged if they would not all be readable.
Elements elements_of(const WorldView& world, const Type& type, uint64_t address);

// The bytes of a node of a map, a set or a list that come before its element.
uint64_t node_header_bytes(const Type& container);

// Of any kind of pointer. A weak_ptr is null once its target has gone.
uint64_t pointer_at(const WorldView& world, const Type& type, uint64_t address);
// The word that counts the owners of a weak_ptr's target. Zero if there is none.
uint64_t owner_count_address(const WorldView& world, uint64_t weak_pointer);

// The alternative that a variant holds, or null.
const Field* alternative_of(const WorldView& world, const Type& variant, uint64_t address);

// A std::function is its callable or a pointer to it, and then two pointers to code.
constexpr uint64_t kCallableBytes = 16;
constexpr uint64_t kManagerOffset = 16;
constexpr uint64_t kInvokerOffset = 24;
bool is_kept_in_function(const Type& callable);

}  // namespace tickrec::types
