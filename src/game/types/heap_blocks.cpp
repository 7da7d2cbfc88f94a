#include "game/types/heap_blocks.hpp"

#include <algorithm>

namespace tickrec::types {

HeapBlocks::HeapBlocks(const WorldView& world) {
  if (world.program().definition().owns_its_memory) return;
  const uint64_t end = ingame::kWorldAddress + world.world().size();
  uint64_t address = world.read<ingame::WorldHeader>(ingame::kWorldAddress).heap_begin;
  while (address > ingame::kWorldAddress && address <= end - sizeof(ingame::Block)) {
    const auto block = world.read<ingame::Block>(address);
    if (block.bytes() < sizeof block || block.bytes() > end - address) return;
    if (block.bytes() > sizeof block) {
      blocks_.push_back({address + sizeof block, block.bytes() - sizeof block, block.in_use()});
    }
    address += block.bytes();
  }
}

const HeapBlocks::Block* HeapBlocks::target_of(uint64_t pointer) const {
  if (blocks_.empty() || pointer < blocks_.front().payload ||
      pointer > blocks_.back().payload + blocks_.back().size) {
    return nullptr;
  }
  const Block& block = *std::prev(std::ranges::upper_bound(blocks_, pointer, {}, &Block::payload));
  return block.in_use && pointer - block.payload <= block.size ? &block : nullptr;
}

}  // namespace tickrec::types
