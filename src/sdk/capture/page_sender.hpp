#pragma once

#include <mutex>
#include <vector>

#include "sdk/capture/page_copy.hpp"
#include "sdk/capture/world_check.hpp"

namespace tickrec::capture {

// The room's end of a PageTransfer: a thread that gives way to hashing, and never holds up a step.
// When asked, it updates the copy while the room is idle, over as many steps as it takes to
// catch up. Now and then it checks the whole world as well, and sends none that fails.
//
// A room that runs late has too little idle time for that, so its tick thread helps.
class PageSender {
 public:
  // `space` is the transfer's. It rings `filled` whenever the transfer has become full.
  PageSender(std::span<const char> world, CaptureFeed& capture_feed, PageTransfer& transfer,
             std::span<char> space, Bell& filled, uint32_t steps_per_second);

  // A larger world is lent. A copy of it, and its base, would take one and a half times its memory.
  static constexpr size_t kLargestCopiedWorldBytes = 256 * limits::kMiB;

  // Puts the whole world on the transfer, on this thread, before any mirror asks. It must be
  // hashed. One of over `most_copied_bytes` is only lent.
  void fill_unasked(size_t most_copied_bytes = kLargestCopiedWorldBytes);
  // After that, and before the first step. It serves a mirror that reads a lent world, until that
  // has done. If it is too slow, the world is copied after all.
  void finish_lending();
  // Call it on the tick thread before each step, with the processor time that the step can spare.
  // If the transfer has been waiting for seconds, it copies for a part of that. It never waits.
  void help(Duration spare);

 private:
  // How much one attempt may do.
  struct Effort {
    Deadline deadline;
    size_t least_bytes = 0;  // It copies these whatever the deadline.
    bool is_help = false;
  };

  void work();
  bool is_overdue() const { return steps_waited_ > 2 * steps_before_help_; }
  // Sets copied_, unless the next step begins or `effort` runs out first.
  void catch_up(Effort effort);
  void suspect_every_page();
  void copy_whole_block(size_t block);
  // Returns whether the mirror finished in time.
  bool lend_blocks();
  // Returns false if the copy does not have the hash of the step that it should show.
  bool hand_over();

  std::span<const char> world_;
  CaptureFeed& capture_feed_;
  PageTransfer& transfer_;
  Bell& filled_;
  const uint64_t steps_before_help_;

  std::atomic<uint64_t> steps_waited_ = 0;
  std::mutex mutex_;                  // For all below. The tick thread only tries it.
  std::vector<QuarterSets> suspect_;  // May differ from the transfer, whatever the feed says.
  WorldCheck check_;
  size_t next_block_ = 0;
  bool is_filling_ = false;
  PageCopy copy_;
  std::optional<std::pair<Step, StateHash>> copied_;  // The step that the copy shows.
  std::optional<Step> mismatched_;                    // The last whose copy had another hash,
  bool has_mismatched_twice_ = false;                 // and whether it still had with every page.
  Errand errand_;
};

}  // namespace tickrec::capture
