#pragma once

#include <functional>
#include <vector>

#include "sdk/capture/page_hashes.hpp"

namespace tickrec::capture {

// Whether a block is cheaper to hash after every step than to protect, given which of its pages are
// open and which of those change in every step.
bool stays_open(PageSet open, PageSet hot);

// Protects written pages again, on a thread of its own, between steps.
//
// Protecting a page waits until other processors have forgotten that it was writable. One that its
// hypervisor has stalled takes milliseconds to answer, so this is no job for the tick thread.
//
// The tick thread never waits for that thread either. A step calls off what has not been begun. The
// one range that may be under way can hide the step's writes, so all of it is hashed again.
class Protector {
 public:
  // Protects the pages from `first` up to, but not including, `end`. Called on either thread.
  using Protect = std::function<void(size_t first, size_t end)>;
  Protector(size_t most_pages, Protect protect);

  void begin_step();
  // Call it once the open pages have been marked stale. It protects those among the first `pages`.
  // Only in a room that leaves no idle time does the calling thread do so itself, until `deadline`.
  void end_step(PageHashes& hashes, size_t pages, Deadline deadline);

  // ---- Or, in place of end_step(), all of these, for a caller that chooses the pages itself ----
  struct Range {
    size_t first = 0;
    size_t end = 0;
  };
  // The range in which this step's writes may have been hidden.
  void mark_doubtful(PageHashes& hashes) const;
  // Empty, for the caller to fill.
  std::vector<Range>& new_plan();
  void carry_out_plan(Deadline deadline);

 private:
  enum class Phase { kIdle, kAsked, kWorking };

  // Fills own_plan_, and returns how many open pages that would protect.
  size_t make_plan(const PageHashes& hashes, size_t pages);
  void work();

  const Protect protect_;

  std::vector<Range> own_plan_;
  Range doubtful_;

  std::vector<Range> asked_plan_;  // Written only in kIdle.
  std::atomic<Phase> phase_ = Phase::kIdle;
  std::atomic<size_t> under_way_ = 0;  // An index into asked_plan_.
  std::atomic<bool> called_off_ = false;
  std::atomic<int> steps_overdue_ = 0;  // Since a plan was last carried out to its end.
  Errand errand_;
};

}  // namespace tickrec::capture
