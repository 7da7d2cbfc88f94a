// What statics keep on the heap. Any word that points into a block leads to it, so no type is
// needed. A block that the world's root leads to is the world's, and no static's.
#pragma once

#include "state/types/statics.hpp"

namespace tickrec::types {

struct StaticMemory {
  uint64_t digest = 0;  // Of its bytes and its blocks, wherever those lie.
  bool has_blocks = false;

  bool operator==(const StaticMemory&) const = default;
};

// One for each, in order. A shared block counts for the first that leads to it, so only results for
// the same list can be compared. Padding counts too: equal values may have unequal digests.
std::vector<StaticMemory> memory_of(std::span<const Static* const> statics, const WorldView& world);

}  // namespace tickrec::types
