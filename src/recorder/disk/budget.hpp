#pragma once

#include <algorithm>
#include <cstdint>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "base/text.hpp"

namespace tickrec::recorder {

// How a budget, or what the disk has of it, is divided. From the top down, each kind of write stops
// short of the one before, so a full disk can always be compacted, can always take a release, and
// refuses marks last.
class Budget {
 public:
  // Throws kInvalid if no recorder can work with so little.
  static void check(uint64_t bytes) {
    constexpr uint64_t kSmallestBytes = 1'000'000;
    if (bytes >= kSmallestBytes) return;
    fail(Cause::kInvalid, "a budget of {} is too small; the least is {}", format_size(bytes),
         format_size(kSmallestBytes));
  }

  explicit Budget(uint64_t bytes) : bytes_(bytes) {}

  uint64_t bytes() const { return bytes_; }
  uint64_t segment_bytes() const { return std::clamp(bytes_ / 256, 32 * kKiB, 32 * kMiB); }
  uint64_t ledger_segment_bytes() const { return std::min(segment_bytes(), kMiB); }
  // Kept allocated, so that compaction can start on a disk that something else has filled. Hardly
  // any entry is larger.
  uint64_t spare_file_bytes() const { return std::min(bytes_ / 256, 2 * kMiB) / kBlock * kBlock; }

  // Limits on the size of the folder. Compaction may use all of it.
  uint64_t for_ledger() const { return less(bytes_, 2 * segment_bytes() + 16 * kKiB); }
  uint64_t for_data() const { return less(for_ledger(), ledger_segment_bytes() + percent(1)); }
  uint64_t for_holds() const { return less(for_data(), 16 * kKiB); }
  uint64_t for_streams() const { return less(for_holds(), percent(1)); }
  // Space is reclaimed from here on, so that writers seldom have to wait for it.
  uint64_t calm() const { return less(for_streams(), percent(3)); }

  // Limits on the bytes still in use. The rest of calm() is dead entries: the more of them there
  // are, the less compaction has to copy.
  uint64_t live_most() const { return less(calm(), percent(3) + 2 * ledger_segment_bytes()); }
  uint64_t live_target() const { return less(live_most(), percent(6)); }
  // Checkpoints stop short of live_most(), or the next second of log would evict them again.
  uint64_t for_first_bases() const { return less(live_most(), percent(1)); }
  uint64_t for_later_bases() const { return less(live_most(), percent(2)); }
  // Of history's room, what bases that were made for readers may take.
  uint64_t for_made_bases() const { return percent(5); }
  uint64_t eviction_batch() const { return std::min(percent(1), 64 * kMiB); }

  // Limits on held bytes. A mark's copy outranks all unmarked history, so repair leaves only what
  // is between live_target() and live_most(), which live sessions need for their next F8.
  uint64_t share(double fraction) const {
    return std::min(static_cast<uint64_t>(static_cast<double>(bytes_) * fraction), live_target());
  }
  uint64_t repair_share() const { return live_target(); }
  // Edits are never evicted either. This fits between the largest share and for_holds().
  uint64_t for_edits() const { return percent(3); }

 private:
  static constexpr uint64_t kKiB = limits::kKiB;
  static constexpr uint64_t kMiB = limits::kMiB;
  static constexpr uint64_t kBlock = 4 * kKiB;

  static uint64_t less(uint64_t bytes, uint64_t part) { return bytes - std::min(bytes, part); }
  uint64_t percent(uint64_t count) const { return bytes_ / 100 * count; }

  uint64_t bytes_;
};

}  // namespace tickrec::recorder
