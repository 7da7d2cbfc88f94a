// How libstdc++ and Abseil lay out their containers.
#pragma once

#include <algorithm>
#include <vector>

#include "state/types/world_view.hpp"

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
  // The addresses and sizes of what says where they are, beside the container and its nodes.
  std::vector<std::pair<uint64_t, uint64_t>> directories;

  uint64_t address(uint64_t index) const {
    return scattered.empty() ? first + index * stride : scattered[index];
  }
};

// Of an array, an optional, a string or a container. The `count` of a vector<bool> is of its bits.
// Throws kDamaged if they would not all be readable.
Elements elements_of(const WorldView& world, const Type& type, uint64_t address);

// The bytes of a node of a map, a set or a list that come before its element.
uint64_t node_header_bytes(const Type& container);

constexpr uint64_t kShortTextBytes = 16;  // They end a std::string.

// A deque is a map of blocks, that map's length, and two iterators. Each of those is a position,
// the start and end of its block, and that block's place in the map.
constexpr uint64_t kDequeBytes = 80;
inline uint64_t deque_block_length(uint64_t stride) { return std::max<uint64_t>(512 / stride, 1); }
// The unused slots of a sound deque's blocks, before its elements and after them: the address of
// the first, and how many.
std::array<std::pair<uint64_t, uint64_t>, 2> spare_slots_of(const WorldView& world,
                                                            const Type& deque, uint64_t address);

// An Abseil table starts with a pointer to one byte for each slot, which is negative unless that
// slot is in use.
constexpr uint64_t kSlotsOffset = 8;
constexpr uint64_t kSlotCountOffset = 24;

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

}  // namespace tickrec::types
