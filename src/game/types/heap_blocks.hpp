#pragma once

#include <vector>

#include "game/types/world_view.hpp"

namespace tickrec::types {

// The blocks of a world's heap, up to the first damaged one, as they were when this was made.
// A WorldView cannot keep one for all its readers: its bytes change with each step, and a hand-over
// allocates and frees in the patched world between one reader and the next.
class HeapBlocks {
 public:
  struct Block {
    uint64_t payload = 0;
    uint64_t size = 0;
    bool in_use = false;
  };

  explicit HeapBlocks(const WorldView& world);

  const std::vector<Block>& all() const { return blocks_; }
  // The block in use that a pointer with this value points into, or just past.
  const Block* target_of(uint64_t pointer) const;

 private:
  std::vector<Block> blocks_;
};

// Calls visit(address, value) for each aligned word in a range of the world.
template <typename Visit>
void for_each_word(const WorldView& world, uint64_t address, uint64_t size, const Visit& visit) {
  const char* bytes = world.bytes(address, size).data();
  for (uint64_t offset = -address % 8; offset + 8 <= size; offset += 8) {
    uint64_t value = 0;
    std::memcpy(&value, bytes + offset, sizeof value);
    visit(address + offset, value);
  }
}

}  // namespace tickrec::types
