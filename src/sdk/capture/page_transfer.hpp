#pragma once

#include <span>

#include "sdk/capture/capture_feed.hpp"
#include "sdk/capture/threads.hpp"

namespace tickrec::capture {

// Shared memory in which a room keeps a copy of the pages that have changed lately. When a Mirror
// asks, the room brings the copy up to one step, and lists the lines that this changed. The room
// never waits for the mirror once it steps. All zeroes is a valid start.
//
// The mirror could read the room's memory by itself, but would hold the lock on the room's address
// space meanwhile, and might be preempted there.
struct alignas(kPageBytes) PageTransfer {
  // Its space lies elsewhere, and only what is used of it takes memory. It has the lines, and then
  // a slot for each page of the copy.
  static constexpr size_t kLineSpaceBytes = 512 * limits::kMiB;
  static constexpr size_t kSpaceBytes = kLineSpaceBytes + limits::kWorldBytes;
  // A page that has only ever held zeroes takes no slot.
  static constexpr uint32_t kNoSlot = UINT32_MAX;
  static char* slot_in(std::span<char> space, size_t slot) {
    return &space[kLineSpaceBytes + slot * kPageBytes];
  }

  // Where some changed lines are. The Run of the block's earlier ones comes just before them.
  struct Run {
    uint32_t offset;
    uint32_t bytes;
  };
  struct Block {
    // Odd while the room changes the block. A reader that saw it change starts again.
    std::atomic<uint32_t> version;
    std::atomic<PageSet> kept;  // The pages of the copy. The mirror takes some out, in kFull.
    uint64_t hash;              // Of all the block's pages, in kFull.

    // Since the mirror last cleared them.
    PageSet changed;
    Run lines;
  };

  // The mirror leaves kEmpty and kFull, and the room leaves kAsked.
  enum class State : uint32_t { kEmpty, kAsked, kFull };
  std::atomic<State> state;
  std::atomic<bool> wants_every_page;
  Bell asked;

  // A room with a large world lends it for the first checkpoint, and takes no step meanwhile. It
  // keeps only a few blocks from the wanted one on, and counts as having every page. Until it has
  // done, the blocks stay the room's even in kFull, but it leaves their hashes alone.
  static constexpr size_t kNoMoreBlocks = SIZE_MAX;
  std::atomic<bool> is_lending;
  std::atomic<size_t> wanted_block;
  Bell block_wanted;
  Bell block_lent;

  // ---- The room's in kAsked, and the mirror's in kFull ----
  Step step;
  StateHash hash;
  size_t world_pages;
  Duration time_to_fill;
  std::atomic<bool> has_every_page;  // The room also sets it as it stops lending.
  bool lacks_lines;                  // They did not all fit, so no earlier checkpoint can be read.
  std::array<Block, limits::kWorldBytes / kBlockBytes> blocks;
  std::array<uint32_t, kMostPages> slots;  // Of the kept pages.
};

}  // namespace tickrec::capture
