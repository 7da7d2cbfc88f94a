#pragma once

#include <deque>
#include <vector>

#include "sdk/capture/page_transfer.hpp"

namespace tickrec::capture {

// A copy of a live world, from which its recent checkpoints can be read.
//
// It takes changed pages from a PageTransfer and hashes its own copy. Only when that hash equals a
// step's is there a checkpoint. Earlier checkpoints are kept as the words that have changed since.
class Mirror {
 public:
  struct Limits {
    uint64_t steps;       // How far back checkpoints reach,
    uint64_t undo_bytes;  // unless that would take more memory than this.
  };

  // `space` is the transfer's.
  Mirror(PageTransfer& transfer, std::span<const char> space, Limits limits);

  // Takes a newly filled transfer, and returns the checkpoint that this made. If there is none, it
  // asks for the transfer to be filled. Until then, one that has every page can be taken by another
  // mirror.
  std::optional<Step> catch_up();

  // The checkpoints' steps, oldest first.
  std::vector<Step> steps() const;
  // Checkpoints that were dropped early, for want of memory.
  uint64_t dropped() const { return dropped_; }

  // Each block's part of a checkpoint's hash. Both throw kUnavailable if `step` is not in steps().
  std::span<const uint64_t> block_hashes(Step step) const;
  // `out` is the size of the block.
  void read_block(Step step, size_t block, std::span<char> out) const;

 private:
  struct Undo {
    size_t block;
    Bytes words;
  };
  struct Checkpoint {
    Step step;
    std::vector<uint64_t> block_hashes;
    std::vector<Undo> undo;  // What has changed between this checkpoint and the next, or now.
  };

  std::deque<Checkpoint>::const_iterator find(Step step) const;
  bool take_transfer();
  void take_block(size_t block);
  void drop_oldest();

  PageTransfer& transfer_;
  const std::span<const char> space_;
  const Limits limits_;

  bool has_taken_transfer_ = false;
  Mapping copy_;
  std::vector<uint64_t> page_hashes_;
  std::vector<uint64_t> block_hashes_;

  std::deque<Checkpoint> checkpoints_;
  uint64_t undo_bytes_ = 0;
  uint64_t dropped_ = 0;
};

}  // namespace tickrec::capture
