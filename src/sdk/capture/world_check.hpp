#pragma once

#include <vector>

#include "sdk/capture/capture_feed.hpp"

namespace tickrec::capture {

// Hashes a whole live world from its bytes, trusting no tracker, so that a checkpoint can prove
// that no write was missed. It goes block by block, over as many steps as it takes.
class WorldCheck {
 public:
  explicit WorldCheck(uint32_t steps_per_second) : steps_per_second_(steps_per_second) {}

  // Starts a check of a world of `pages`, if the last one was long enough ago.
  void begin_if_due(Step step, size_t pages);
  // Gives up any that is under way.
  void put_off(Step step);

  bool has_unread(size_t block) const {
    return is_under_way_ && (block >= unread_.size() || unread_[block] != 0);
  }

  // These do nothing unless a check is under way.
  // Hashes what it has not seen of a block yet, and the pages that have `changed` since it did.
  void read(std::span<const char> world, size_t block, PageSet changed);
  // Call it if no step ran during the last read().
  void confirm(size_t block);
  // Once every block is confirmed, says whether the world has `hash`. If not, it starts again.
  bool finish(Step step, StateHash hash);

 private:
  const uint32_t steps_per_second_;
  std::optional<Step> last_;
  bool is_under_way_ = false;
  std::vector<PageSet> unread_;
  std::vector<uint64_t> hashes_;
};

}  // namespace tickrec::capture
