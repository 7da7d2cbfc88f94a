#pragma once

#include <bit>

#include "game/runtime/layout.hpp"

namespace tickrec::ingame {

struct FreeBlock : Block {
  FreeBlock* next;
  FreeBlock* previous;
};

// Which of the FreeLists has the free blocks of this size.
constexpr size_t list_for(uint64_t bytes) {
  const size_t power = std::bit_width(bytes) - 1;
  return 4 * (power - 5) + ((bytes >> (power - 2)) & 3);
}

// Zeroes them, but leaves alone what is zero already: a written page costs a fault and a hash.
void wipe(char* bytes, uint64_t size);

// The allocator behind a game's malloc. All its state is in the world, so that what it returns
// depends on nothing else. Large blocks come from the top of free space and small ones from the
// bottom: rooms on one map then keep their big tables at equal addresses, and share them on disk.
class Heap {
 public:
  static constexpr uint64_t kAlignment = 16;

  explicit Heap(FreeLists& lists) : lists_(lists) {}

  // The range must hold zeros.
  void add_region(uint64_t begin, uint64_t end);
  // Moves the end of a region up, over zeros.
  void extend_region(uint64_t end, uint64_t new_end);
  // By how much the region that has that end must grow, to hold an allocation that it cannot.
  static uint64_t shortfall(uint64_t end, uint64_t size, uint64_t alignment);
  // Marks all free space as in use, for ever.
  void seal();

  // Returns zeros, or null if there is no room. `alignment` is a power of two.
  void* allocate(uint64_t size, uint64_t alignment = kAlignment);
  void release(void* payload);
  // Returns false if the block cannot reach `size` where it is.
  bool resize(void* payload, uint64_t size);

  // A stretch of one heap that another uses for a while. The two may then be used at once, since a
  // block at each of its ends stays in use.
  struct Part {
    Block* first = nullptr;
    Block* last = nullptr;

    bool contains(const void* payload) const { return payload > first && payload < last; }
  };
  // Makes this heap's free space out of a block of zeros from another.
  Part borrow(void* payload);
  void take_back(Heap borrower, Part part);
  // The size of the free block that an allocation would be cut from, or 0.
  uint64_t usable_bytes_found_for(uint64_t size) const;

  static bool is_allocated(const void* payload);
  static uint64_t usable_bytes(const void* payload);
  uint64_t free_bytes() const;

 private:
  FreeBlock* find(uint64_t bytes) const;
  void merge_and_link(Block* block);
  void link(Block* block);
  void unlink(Block* block);
  void trim(Block* block, uint64_t bytes);

  FreeLists& lists_;
};

}  // namespace tickrec::ingame
