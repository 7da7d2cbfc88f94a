#pragma once

#include "sdk/capture/page_hashes.hpp"
#include "sdk/capture/tracking_budget.hpp"

namespace tickrec::capture {

// What the last step that was hashed wrote in the first `blocks`.
Writes last_writes(const PageHashes& hashes, size_t blocks);

// Decides when a room that has escaped tracks more of its world again, and how much.
class Resumption {
 public:
  explicit Resumption(const TrackingBudget& budget) : budget_(budget) {}

  void note_step(bool escaped);
  // The pages to track from the next step on, which are never fewer than `tracked`.
  size_t choose_pages(Writes writes, size_t tracked, size_t whole_pages);
  // Whether huge pages have ever kept it from tracking more.
  bool wants_split_pages() const { return wants_split_pages_; }

 private:
  const TrackingBudget& budget_;
  uint32_t steps_as_it_is_ = 0;  // Since what is tracked last changed.
  uint32_t steps_to_wait_ = 1;   // Before it tracks more.
  bool wants_split_pages_ = false;
};

}  // namespace tickrec::capture
