#include "game/runtime/heap.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

namespace tickrec::ingame {

namespace {

constexpr uint64_t kSmallestBytes = sizeof(FreeBlock);
constexpr uint64_t kLargeBytes = 64 << 10;
constexpr uint64_t kLargestBytes = kWorldLimitAddress - kWorldAddress;

uint64_t address_of(const void* pointer) { return reinterpret_cast<uint64_t>(pointer); }
Block* block_at(uint64_t address) { return reinterpret_cast<Block*>(address); }
Block* block_of(const void* payload) { return block_at(address_of(payload) - sizeof(Block)); }
Block* above(const Block* block) { return block_at(address_of(block) + block->bytes()); }
Block* below(const Block* block) { return block_at(address_of(block) - block->previous_bytes); }

uint64_t block_bytes_for(uint64_t size) {
  return std::max(kSmallestBytes, round_up(size, Heap::kAlignment) + sizeof(Block));
}

// A free block of this size can hold that allocation, wherever it lies.
uint64_t free_bytes_for(uint64_t size, uint64_t alignment) {
  return block_bytes_for(size) + (alignment > Heap::kAlignment ? alignment + kSmallestBytes : 0);
}

void set_size(Block* block, uint64_t bytes, uint64_t flag) {
  block->bytes_and_flag = bytes | flag;
  above(block)->previous_bytes = bytes;
}

// Returns the upper part, which is free and in no list.
Block* split(Block* block, uint64_t lower_bytes) {
  const uint64_t upper_bytes = block->bytes() - lower_bytes;
  set_size(block, lower_bytes, block->bytes_and_flag & Block::kInUse);
  set_size(above(block), upper_bytes, 0);
  return above(block);
}

void absorb_above(Block* block) {
  Block* upper = above(block);
  set_size(block, block->bytes() + upper->bytes(), block->bytes_and_flag & Block::kInUse);
  *upper = {};
}

// How far into a free block an allocation starts: 0, or enough to leave a block below it.
uint64_t gap_below(const Block* block, uint64_t bytes, uint64_t alignment) {
  const uint64_t payload = address_of(block + 1);
  if (bytes >= kLargeBytes) {
    const uint64_t highest = (payload + block->bytes() - bytes) & ~(alignment - 1);
    if (highest >= payload + kSmallestBytes) return highest - payload;
  }
  if (payload % alignment == 0) return 0;
  return round_up(payload + kSmallestBytes, alignment) - payload;
}

}  // namespace

void wipe(char* bytes, uint64_t size) {
  for (uint64_t done = 0; done < size; done += kPageBytes) {
    char* part = bytes + done;
    const uint64_t length = std::min(kPageBytes, size - done);
    if (part[0] != 0 || std::memcmp(part, part + 1, length - 1) != 0) std::memset(part, 0, length);
  }
}

void Heap::add_region(uint64_t begin, uint64_t end) {
  // An empty block that is always in use ends the region, so that nothing merges across it.
  block_at(end - sizeof(Block))->bytes_and_flag = sizeof(Block) | Block::kInUse;
  set_size(block_at(begin), end - begin - sizeof(Block), 0);
  link(block_at(begin));
}

void Heap::extend_region(uint64_t end, uint64_t new_end) {
  block_at(new_end - sizeof(Block))->bytes_and_flag = sizeof(Block) | Block::kInUse;
  Block* const added = block_at(end - sizeof(Block));
  set_size(added, new_end - end, 0);
  merge_and_link(added);
}

uint64_t Heap::shortfall(uint64_t end, uint64_t size, uint64_t alignment) {
  if (size > kLargestBytes || alignment > kLargestBytes) return UINT64_MAX;
  const Block* const last = below(block_at(end - sizeof(Block)));
  return free_bytes_for(size, alignment) - (last->in_use() ? 0 : last->bytes());
}

void Heap::seal() {
  for (FreeBlock* const& first : lists_.first) {
    while (FreeBlock* block = first) {
      unlink(block);
      block->bytes_and_flag |= Block::kInUse;
    }
  }
}

void* Heap::allocate(uint64_t size, uint64_t alignment) {
  if (size > kLargestBytes || alignment > kLargestBytes) return nullptr;
  alignment = std::max(alignment, kAlignment);
  const uint64_t bytes = block_bytes_for(size);
  Block* block = find(free_bytes_for(size, alignment));
  if (block == nullptr) return nullptr;

  unlink(block);
  if (const uint64_t gap = gap_below(block, bytes, alignment); gap > 0) {
    Block* lower = block;
    block = split(lower, gap);
    link(lower);
  }
  block->bytes_and_flag |= Block::kInUse;
  trim(block, bytes);
  return block + 1;
}

void Heap::release(void* payload) {
  wipe(static_cast<char*>(payload), usable_bytes(payload));
  Block* block = block_of(payload);
  block->bytes_and_flag &= ~Block::kInUse;
  merge_and_link(block);
}

void Heap::merge_and_link(Block* block) {
  if (!above(block)->in_use()) {
    unlink(above(block));
    absorb_above(block);
  }
  if (block->previous_bytes != 0 && !below(block)->in_use()) {
    block = below(block);
    unlink(block);
    absorb_above(block);
  }
  link(block);
}

bool Heap::resize(void* payload, uint64_t size) {
  if (size > kLargestBytes) return false;
  Block* block = block_of(payload);
  const uint64_t bytes = block_bytes_for(size);
  if (bytes <= block->bytes()) return bytes > block->bytes() / 2;
  if (above(block)->in_use() || bytes > block->bytes() + above(block)->bytes()) return false;
  unlink(above(block));
  absorb_above(block);
  trim(block, bytes);
  return true;
}

Heap::Part Heap::borrow(void* payload) {
  Block* const first = block_of(payload);
  Block* const space = split(first, kSmallestBytes);
  Block* const last = split(space, space->bytes() - kSmallestBytes);
  last->bytes_and_flag |= Block::kInUse;
  link(space);
  return {first, last};
}

void Heap::take_back(Heap borrower, Part part) {
  if (part.first == nullptr) return;
  for (FreeBlock* const& first : borrower.lists_.first) {
    while (FreeBlock* block = first) {
      borrower.unlink(block);
      link(block);
    }
  }
  release(part.first + 1);
  release(part.last + 1);
}

uint64_t Heap::usable_bytes_found_for(uint64_t size) const {
  const Block* const block = find(block_bytes_for(size));
  return block != nullptr ? usable_bytes(block + 1) : 0;
}

bool Heap::is_allocated(const void* payload) {
  if (address_of(payload) % kAlignment != 0) return false;
  const Block* block = block_of(payload);
  return block->in_use() && block->bytes() >= kSmallestBytes && block->bytes() <= kLargestBytes &&
         above(block)->previous_bytes == block->bytes();
}

uint64_t Heap::usable_bytes(const void* payload) {
  return block_of(payload)->bytes() - sizeof(Block);
}

uint64_t Heap::free_bytes() const {
  uint64_t total = 0;
  for (const FreeBlock* block : lists_.first) {
    for (; block != nullptr; block = block->next) total += block->bytes();
  }
  return total;
}

FreeBlock* Heap::find(uint64_t bytes) const {
  const size_t own = list_for(bytes);
  FreeBlock* block = lists_.first[own];
  if (block != nullptr && block->bytes() >= bytes) return block;

  // Any block of a later list is large enough.
  for (size_t from = own + 1; from < FreeLists::kCount; from = round_up(from + 1, 64)) {
    const uint64_t later = lists_.occupied[from / 64] >> (from % 64);
    if (later != 0) return lists_.first[from + std::countr_zero(later)];
  }
  while (block != nullptr && block->bytes() < bytes) block = block->next;
  return block;
}

void Heap::link(Block* block) {
  const size_t list = list_for(block->bytes());
  auto* freed = static_cast<FreeBlock*>(block);
  freed->next = lists_.first[list];
  if (freed->next != nullptr) freed->next->previous = freed;
  lists_.first[list] = freed;
  lists_.occupied[list / 64] |= 1ULL << (list % 64);
}

void Heap::unlink(Block* block) {
  const size_t list = list_for(block->bytes());
  auto* freed = static_cast<FreeBlock*>(block);
  (freed->previous != nullptr ? freed->previous->next : lists_.first[list]) = freed->next;
  if (freed->next != nullptr) freed->next->previous = freed->previous;
  if (lists_.first[list] == nullptr) lists_.occupied[list / 64] &= ~(1ULL << (list % 64));
  freed->next = freed->previous = nullptr;
}

// Frees what `block` has beyond `bytes`. That part holds zeros, and the block above is in use.
void Heap::trim(Block* block, uint64_t bytes) {
  if (block->bytes() - bytes >= kSmallestBytes) link(split(block, bytes));
}

}  // namespace tickrec::ingame
