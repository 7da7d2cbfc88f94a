#include "state/types/heap_blocks.hpp"

#include <algorithm>

namespace tickrec::types {
namespace {

using ingame::kPageBytes;
using ingame::kWorldAddress;

constexpr uint64_t kHeaderBytes = sizeof(ingame::Block);

uint64_t heap_begin(const WorldView& world) {
  if (world.program().definition().owns_its_memory) return UINT64_MAX;
  return std::max(world.read(kWorldAddress + offsetof(ingame::WorldHeader, heap_begin)),
                  ingame::kGlobalsAddress);
}

}  // namespace

// The next header repeats a block's size, which other bytes are most unlikely to do.
std::optional<ingame::Block> HeapBlocks::header_at(uint64_t address) const {
  if (address % kHeaderBytes != 0 || !world_.has(address, kHeaderBytes)) return std::nullopt;
  const auto header = world_.read<ingame::Block>(address);
  const uint64_t bytes = header.bytes();
  const bool is_header =
      bytes > kHeaderBytes && bytes % kHeaderBytes == 0 && bytes < world_.world().size() &&
      world_.has(address + bytes, kHeaderBytes) && world_.read(address + bytes) == bytes &&
      header.previous_bytes % kHeaderBytes == 0;
  if (!is_header || header.previous_bytes == 0)
    return is_header ? std::optional(header) : std::nullopt;
  const uint64_t below = address - header.previous_bytes;
  if (!world_.has(below, kHeaderBytes) ||
      world_.read<ingame::Block>(below).bytes() != header.previous_bytes) {
    return std::nullopt;
  }
  return header;
}

std::optional<Block> HeapBlocks::at(uint64_t address) const {
  if (address < heap_begin(world_)) return std::nullopt;
  const std::optional<ingame::Block> header = header_at(address - kHeaderBytes);
  if (!header || !header->in_use()) return std::nullopt;
  return Block{address, header->bytes() - kHeaderBytes};
}

std::optional<uint64_t> HeapBlocks::header_below(uint64_t pointer) {
  const uint64_t begin = heap_begin(world_);
  if (!world_.has(pointer) || pointer < begin || pointer - begin < kHeaderBytes)
    return std::nullopt;
  last_header_by_page_.resize(world_.world().size() / kPageBytes + 1);
  const auto page_of = [](uint64_t address) { return (address - kWorldAddress) / kPageBytes; };

  // Backwards to the nearest header. At each page's start, what was there last time may still be.
  uint64_t address = pointer / kHeaderBytes * kHeaderBytes - kHeaderBytes;
  for (bool is_new_page = true; !header_at(address); address -= kHeaderBytes) {
    if (address <= begin) return std::nullopt;
    if (is_new_page) {
      const uint64_t known = last_header_by_page_[page_of(address)];
      const std::optional<ingame::Block> header = header_at(known);
      if (header && known <= address && address < known + header->bytes()) {
        address = known;
        break;
      }
    }
    is_new_page = address % kPageBytes == 0;
  }
  for (uint64_t page = page_of(pointer);
       page > page_of(address) && last_header_by_page_[page] != address; --page) {
    last_header_by_page_[page] = address;
  }
  return address;
}

std::optional<Block> HeapBlocks::target_of(uint64_t pointer) {
  const std::optional<uint64_t> address = header_below(pointer);
  if (!address) return std::nullopt;
  const auto header = world_.read<ingame::Block>(*address);
  if (!header.in_use() || pointer > *address + header.bytes()) return std::nullopt;
  return Block{*address + kHeaderBytes, header.bytes() - kHeaderBytes};
}

void HeapBlocks::add_blocks(uint64_t address, uint64_t end, std::vector<Block>& blocks) const {
  while (address < end && world_.has(address, kHeaderBytes)) {
    const auto header = world_.read<ingame::Block>(address);
    if (header.bytes() < kHeaderBytes || !world_.has(address, header.bytes())) break;
    if (header.in_use() && header.bytes() > kHeaderBytes)
      blocks.push_back({address + kHeaderBytes, header.bytes() - kHeaderBytes});
    address += header.bytes();
  }
}

std::vector<Block> HeapBlocks::all() const {
  std::vector<Block> blocks;
  add_blocks(heap_begin(world_), UINT64_MAX, blocks);
  return blocks;
}

void HeapBlocks::add_overlapping(uint64_t begin, uint64_t end, std::vector<Block>& blocks) {
  if (end <= heap_begin(world_)) return;
  if (const auto first = header_below(std::max(begin, heap_begin(world_)) + kHeaderBytes))
    add_blocks(*first, end, blocks);
}

}  // namespace tickrec::types
