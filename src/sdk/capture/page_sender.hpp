#pragma once

#include <mutex>
#include <vector>

#include "sdk/capture/page_transfer.hpp"
#include "sdk/capture/world_check.hpp"

namespace tickrec::capture {

// The room's end of a PageTransfer: a thread that gives way to hashing, and never holds up a step.
// When asked, it copies changed pages while the room is idle, over as many steps as it takes to
// catch up. Now and then it checks the whole world as well, and sends none that fails.
class PageSender {
 public:
  // `space` is the transfer's. It rings `filled` whenever the transfer has become full.
  PageSender(std::span<const char> world, CaptureFeed& capture_feed, PageTransfer& transfer,
             std::span<char> space, Bell& filled);

  // Puts the whole world on the transfer, on this thread, before any mirror asks. It must be
  // hashed.
  void fill_unasked();

 private:
  void work();
  // Returns whether it had copied everything before the next step began.
  bool catch_up();
  void copy(size_t block, PageSet pages);
  void free_spare_slots();

  std::span<const char> world_;
  CaptureFeed& capture_feed_;
  PageTransfer& transfer_;
  const std::span<char> space_;
  Bell& filled_;

  std::mutex mutex_;  // fill_unasked() works on its caller's thread. No step takes this.
  std::vector<PageSet> suspect_;  // May differ from the transfer, whatever the feed says.
  WorldCheck check_;
  size_t next_block_ = 0;
  bool is_filling_ = false;
  size_t slots_used_ = 0;
  size_t slots_touched_ = 0;
  Errand errand_;
};

}  // namespace tickrec::capture
