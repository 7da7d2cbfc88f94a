#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "world/bulletin.hpp"
#include "world/tray.hpp"

namespace tickrec::world {

// A copy of a live world, from which its recent checkpoints can be read.
//
// The room is never held up. The mirror copies changed pages while the room is idle, over as many
// steps as that takes, and hashes its own copy. Only when that hash equals a step's is there a
// checkpoint. Earlier checkpoints are kept as the words that have changed since.
class Mirror {
 public:
  struct Limits {
    uint64_t steps;       // How far back checkpoints reach,
    uint64_t undo_bytes;  // unless that would take more memory than this.
  };

  Mirror(size_t world_bytes, Bulletin& bulletin, Limits limits);

  // As Tray::fetch. The mirror may be read while it waits for this.
  using Fetch = std::function<std::span<const char>(std::span<const uint32_t> pages)>;
  // Copies until it has a checkpoint of the current step, the next step begins or `fetch` fails.
  std::optional<Step> catch_up(const Fetch& fetch);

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
  void distrust_everything();
  size_t gather_suspects(size_t most_blocks, std::vector<uint32_t>& pages);
  const char* copy_block(size_t block, const char* fresh);
  void drop_oldest();

  Bulletin& bulletin_;
  const Limits limits_;

  Mapping copy_;
  std::vector<uint64_t> page_hashes_;
  std::vector<uint64_t> block_hashes_;
  std::vector<PageSet> suspect_;  // May differ from the world, whatever the bulletin says.
  size_t next_block_ = 0;

  std::deque<Checkpoint> checkpoints_;
  uint64_t undo_bytes_ = 0;
  uint64_t dropped_ = 0;
};

}  // namespace tickrec::world
