#pragma once

#include <vector>

#include "sdk/capture/page_hashes.hpp"
#include "sdk/capture/write_tracker.hpp"

namespace tickrec::capture {

// A contender: page faults, with each page that changed lately left open and hashed in every step.
// It has no escape, so it shows the method at its cheapest, and bounds nothing.
class OpenSetTracker {
 public:
  explicit OpenSetTracker(std::span<char> world)
      : tracker_(world), changed_in_(world.size() / kPageBytes), is_open_(changed_in_.size()) {
    tracker_.protect(0, changed_in_.size());
  }

  void collect(PageHashes& hashes) {
    ++step_;
    for (size_t block = 0; block < hashes.blocks(); ++block)
      for_each_page(block, hashes.changed(block), [&](size_t page) { changed_in_[page] = step_; });
    for (const PageMap::Run& run : tracker_.written(PageMap::Then::kLeaveOpen)) {
      hashes.mark_stale(run.first, run.end);
      for (size_t page = run.first; page < run.end; ++page) {
        if (!is_open_[page]) changed_in_[page] = step_;
        is_open_[page] = true;
      }
    }
    // One part of the world in each step, so that each call covers several pages.
    const size_t part = step_ % kOpenSteps, pages = is_open_.size();
    protect_cold(pages * part / kOpenSteps, pages * (part + 1) / kOpenSteps);
  }

 private:
  static constexpr uint64_t kOpenSteps = 8;  // Hashing a page this often costs about one fault.

  void protect_cold(size_t first, size_t end) {
    bool has_cold = false;
    for (size_t page = first; page <= end; ++page) {
      if (page < end && !(is_open_[page] && step_ - changed_in_[page] < kOpenSteps)) {
        has_cold |= is_open_[page];
        is_open_[page] = false;
        continue;
      }
      if (std::exchange(has_cold, false)) tracker_.protect(first, page);
      first = page + 1;
    }
  }

  WriteTracker tracker_;
  std::vector<uint64_t> changed_in_;
  std::vector<bool> is_open_;
  uint64_t step_ = 0;
};

}  // namespace tickrec::capture
