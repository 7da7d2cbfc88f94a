#pragma once

#include <vector>

#include "sdk/capture/growing_array.hpp"
#include "sdk/capture/page_transfer.hpp"

namespace tickrec::capture {

// Writes a PageTransfer's copy and its changed lines, and looks after their memory. Use it from one
// thread at a time, and only while the transfer is the room's.
class PageCopy {
 public:
  // `space` is the transfer's.
  PageCopy(const char* world, PageTransfer& transfer, std::span<char> space)
      : world_(world), transfer_(transfer), space_(space) {}

  void grow(size_t pages);
  // Before the first update() of a transfer.
  void begin();
  // Copies these quarters of the block's pages from the world. A page that is not kept yet is
  // copied whole, and is added to `quarters` so. Returns how many bytes it read.
  size_t update(size_t block, QuarterSets& quarters);
  // Cheapest straight after update(), while the block is in the processor's cache.
  void hash_changes(size_t block);
  // Hashes all other changes, and gives the hash of the world that the copy now stands for.
  StateHash hash();
  // Hashes a block that is not kept, in a world that is standing still.
  void hash_in_place(size_t block);
  // Straight after the update() that brings in such a block, whose hash is therefore known.
  void keep_hash(size_t block) { blocks_[block].unhashed = 0; }
  // Takes the block out of the copy. Its memory is used for the next pages that arrive.
  void drop(size_t block);

  // For a thread that must not wait. It may update a block only if that takes no page fault.
  bool is_prepared_for(size_t block, PageSet pages) const;
  // Finds memory for more than it can copy before one step.
  void prepare();
  // Gives back what the next transfer is unlikely to need.
  void free_spare_memory();

 private:
  struct Block {
    PageSet with_slots;
    PageSet unhashed;
  };

  uint32_t unused_slot();
  char* add_slot(size_t page);

  const char* const world_;
  PageTransfer& transfer_;
  const std::span<char> space_;

  GrowingArray<Block> blocks_{0, limits::kWorldBytes / kBlockBytes};
  GrowingArray<uint64_t> hashes_{0, kMostPages};  // Also of the pages that are no longer kept.
  uint32_t slots_made_ = 0;
  std::vector<uint32_t> free_slots_;      // The lowest last.
  std::vector<uint32_t> prepared_slots_;  // Likewise.
  size_t line_bytes_used_ = 0;
  size_t line_bytes_touched_ = 0;
};

}  // namespace tickrec::capture
