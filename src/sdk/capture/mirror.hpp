#pragma once

#include <deque>
#include <vector>

#include "sdk/capture/page_transfer.hpp"

namespace tickrec::capture {

// The uplink's end of a PageTransfer, from which a live world's recent checkpoints can be read.
//
// The newest is the transfer's copy. Earlier ones are kept as the lines that have changed since. A
// page that a stored base shows is taken out of the copy.
class Mirror {
 public:
  struct Limits {
    uint64_t steps;                         // How far back checkpoints reach,
    uint64_t undo_bytes;                    // unless that would take more memory than this,
    uint64_t undo_worlds = 0;               // and this many times the world's size,
    uint64_t most_undo_bytes = UINT64_MAX;  // or more than this in all.
  };

  // `space` is the transfer's.
  Mirror(PageTransfer& transfer, std::span<char> space, Limits limits);

  // Takes a newly filled transfer, and returns the checkpoint that this made. If there is none, it
  // asks for the transfer to be filled. Until then, one that has every page can be taken by another
  // mirror.
  std::optional<Step> catch_up();

  // The checkpoints' steps, oldest first.
  std::vector<Step> steps() const;
  // Checkpoints that were dropped early, for want of memory.
  uint64_t dropped() const { return dropped_; }
  // The size of all the changes that it has kept so far.
  uint64_t changed_bytes() const { return changed_bytes_; }

  // Each block's part of a checkpoint's hash. Both throw kUnavailable if `step` is not in steps().
  std::span<const uint64_t> block_hashes(Step step) const;
  uint64_t world_bytes(Step step) const;
  // Whether read_block() writes all of the block, so that no base need be read for it.
  bool has_whole_block(Step step, size_t block) const;
  // The same, and it stays so for later steps, until a base after `base` is noted.
  bool keeps_whole_block(Step step, size_t block, Step base) const;
  // Writes the pages that it keeps of that block over `out`, which is the block's size and should
  // be the block as a base shows it. Returns whether the result has the checkpoint's hash.
  bool read_block(Step step, size_t block, std::span<char> out) const;
  // Writes the XOR of two checkpoints' versions of a block into `out`, but only the pages that it
  // returns. The others are the same in both. Nothing if it lacks some of those changes.
  std::optional<PageSet> read_changes(Step from, Step to, size_t block, std::span<char> out) const;
  // The most that has changed in a block from one checkpoint to the next, in bytes, of what it
  // still knows between two steps.
  size_t largest_change(Step from, Step to, size_t block) const;

  // The checkpoint of `step` is stored. Once none is older, the pages that have not changed since
  // are let go, and readers must start from this base or a later one.
  void note_base(Step step) { bases_.push_back(step); }
  // The first checkpoint is stored, so a room that has lent its world may step. Any thread.
  void give_back_world();
  // Makes the next checkpoint readable with no base.
  void want_every_page() { transfer_.wants_every_page = true; }
  size_t pages_kept() const;

 private:
  // What has changed in a block.
  struct Undo {
    size_t block = 0;
    PageSet arrived = 0;  // They were not kept before.
    PageSet changed = 0;
    Bytes lines;
  };
  struct Checkpoint {
    Step step;
    size_t pages;
    std::vector<uint64_t> block_hashes;
    std::vector<Undo> undo;  // From this checkpoint to the next, in the order of blocks.
  };

  std::deque<Checkpoint>::const_iterator find(Step step) const;
  std::vector<const Undo*> undos_since(Step step, size_t block) const;
  PageSet pages_kept_since(std::span<const Undo* const> undos, size_t block) const;
  // Calls `visit` with the lines of `run`, and with those before it.
  void for_each_run(PageTransfer::Run run, const auto& visit) const;
  // As of the newest checkpoint. Returns false if the room has stopped while changing the block.
  bool read_newest(size_t block, PageSet pages, std::span<char> out) const;
  // Returns the block's newest lines. They and `out` may be torn.
  PageTransfer::Run copy_live_block(size_t block, PageSet pages, std::span<char> out) const;
  // Waits until the room keeps the block, or has stopped lending. False if it does neither.
  bool borrow(size_t block) const;
  bool take_transfer();
  void take_same_step();
  void take_lent_block(size_t block);
  void take_block(size_t block);
  void drop_oldest();
  void let_go_of_stored_pages();

  PageTransfer& transfer_;
  const std::span<char> space_;
  const Limits limits_;

  bool has_taken_transfer_ = false;
  bool has_borrowed_world_ = false;
  std::vector<PageSet> kept_;     // As of the newest checkpoint.
  std::vector<Step> changed_at_;  // For each page, the checkpoint that last took it.
  std::deque<Step> bases_;

  std::deque<Checkpoint> checkpoints_;
  uint64_t undo_bytes_ = 0;
  uint64_t changed_bytes_ = 0;
  uint64_t dropped_ = 0;
};

}  // namespace tickrec::capture
