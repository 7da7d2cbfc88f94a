#pragma once

#include <vector>

#include "state/types/world_view.hpp"

namespace tickrec::types {

// What one call of malloc returned. Its size is rounded up, and the bytes added are zeros.
struct Block {
  // A block is a multiple of 16 bytes, and takes another 16 that would be too few to stand alone.
  static constexpr uint64_t kMostSpareBytes = 31;

  uint64_t payload = 0;
  uint64_t size = 0;

  uint64_t end() const { return payload + size; }
  uint64_t header() const { return payload - sizeof(ingame::Block); }
  // Whether it could be the answer to a request for so many bytes.
  bool is_for(uint64_t bytes) const { return bytes <= size && size - bytes <= kMostSpareBytes; }
};

// Finds the blocks of a world's heap, without reading all of it. The world may change between
// calls.
class HeapBlocks {
 public:
  explicit HeapBlocks(const WorldView& world) : world_(world) {}

  // The block in use whose payload starts there.
  std::optional<Block> at(uint64_t address) const;
  // The block in use that a pointer with this value points into, or just past.
  std::optional<Block> target_of(uint64_t pointer);
  // Those in use, in order, up to the first damaged one.
  std::vector<Block> all() const;
  // Appends those that have a byte, or their header, in that range.
  void add_overlapping(uint64_t begin, uint64_t end, std::vector<Block>& blocks);

 private:
  std::optional<ingame::Block> header_at(uint64_t address) const;
  // The address of the nearest header, of a free block too.
  std::optional<uint64_t> header_below(uint64_t pointer);
  void add_blocks(uint64_t address, uint64_t end, std::vector<Block>& blocks) const;

  WorldView world_;
  std::vector<uint64_t> last_header_by_page_;  // Of the block that held the page's start.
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
