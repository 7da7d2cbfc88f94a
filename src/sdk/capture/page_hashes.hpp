#pragma once

#include <functional>
#include <vector>

#include "sdk/capture/block_set.hpp"
#include "sdk/capture/growing_array.hpp"
#include "sdk/capture/quarter_sums.hpp"
#include "sdk/capture/threads.hpp"
#include "sdk/capture/yield_request.hpp"

namespace tickrec::capture {

// The hash of every page, and which of them are stale. The tick thread marks pages stale after a
// step, and then either hashes them itself or leaves them to scanning threads for the idle time.
//
// It never waits for those threads. They only offer results, block by block, each labelled with the
// scan that it belongs to. The tick thread ends the scan before the next step, takes what has been
// offered by then, and ignores what comes later, which may have seen the world in mid-step.
class PageHashes {
 public:
  // Every page starts stale. `on_scanned` is called, on a scanning thread, when the threads have
  // finished a step's hash and posted it.
  PageHashes(std::span<const char> world, CaptureFeed& capture_feed,
             std::function<void(Step)> on_scanned);
  ~PageHashes();

  // Before the first refresh(), which then makes every page's QuarterSums. So a heavy room's first
  // steps read no more than its later ones. They are given up unless those steps profit by them.
  void start_with_sums();

  size_t pages() const { return hashes_.size(); }
  size_t blocks() const { return blocks_.size(); }
  size_t stale_pages() const { return stale_pages_; }
  // Nothing while any page is stale.
  std::optional<StateHash> hash() const;

  // The new pages start stale, and are taken to be zeroes until they are marked stale again.
  void grow(size_t pages);
  // Pages from `first` up to, but not including, `end`.
  void mark_stale(size_t first, size_t end);
  void mark_stale_in(size_t block, PageSet pages);
  void mark_stale(std::span<const WrittenPage> written);
  // Hashes stale pages on this thread. Time for which the machine seems to have stalled is not
  // counted, so that a stall costs no hash.
  void refresh(Deadline deadline);
  // Whether a page still has its hash, if it is not stale.
  bool audit(size_t page) const;

  // Between these two, the world must not be written and nothing else here may be called.
  void start_scan(Step step);
  void end_scan();

  // Starts a new entry in each block's history. Call it once a step, before marking pages stale.
  void next_step();
  // The pages of a block that the last step changed, that the one before did, and that both did.
  PageSet changed(size_t block) const { return blocks_[block].changed; }
  PageSet changed_before(size_t block) const { return blocks_[block].changed_before; }
  PageSet hot(size_t block) const { return changed(block) & changed_before(block); }
  // Whether any step has, since the block was first hashed.
  bool has_ever_changed(size_t block) const {
    return changed(block) != 0 || blocks_[block].times_changed > 1;
  }
  PageSet stale(size_t block) const { return blocks_[block].stale; }

 private:
  struct Block {
    std::atomic<PageSet> stale;
    std::array<std::atomic<PageSet>, kPageQuarters> stale_quarters;
    std::atomic<PageSet> blank;  // Not written since the world grew by them.
    PageSet changed = 0;
    PageSet changed_before = 0;
    uint64_t times_changed = 0;  // Its first hash counts.

    // A scanning thread's offer. The changed pages' hashes are in offered_.
    std::atomic<uint32_t> offered_in;
    std::atomic<PageSet> offered_pages;
    std::atomic<uint64_t> offered_difference;
    std::atomic<bool> offered_sums;  // Whether it has summed up every stale page.
    // While that thread is in the block, however late, no other uses the block's sums.
    std::atomic<bool> is_being_scanned;
  };

  // From `first` on, or else the number of pages.
  size_t next_stale(size_t first) const;
  // A blank page is not read, since that would cost a page fault.
  const char* bytes_of(size_t page) const;
  void add_stale(size_t block, PageSet pages, Quarters quarters = kAllQuarters);
  void post_changed(size_t block, PageSet pages);
  void refresh_blocks(size_t first, size_t end, Duration& left);
  void refresh_block(size_t block, size_t& ahead);
  void accept(size_t block, size_t page, uint64_t hash);
  void mark_fresh(size_t block);
  void serve_scans(size_t scanner, size_t scanners, const std::stop_token& stop);
  void offer(size_t block, uint32_t scan);
  void post_if_complete(uint32_t scan);

  const char* const world_;
  CaptureFeed& capture_feed_;
  const std::function<void(Step)> on_scanned_;

  GrowingArray<Block> blocks_;
  BlockSet stale_blocks_;
  BlockSet changed_blocks_;  // In the last step or the one before.
  GrowingArray<std::atomic<uint64_t>> hashes_;
  GrowingArray<uint64_t> offered_;
  std::atomic<uint64_t> sum_ = 0;
  size_t stale_pages_ = 0;
  // Hashing goes on from where it was cut short. From the start, it would spend each step's time on
  // the pages that every step writes, and never reach the rest.
  std::atomic<size_t> first_block_ = 0;

  std::atomic<uint32_t> scan_ = 0;  // Odd while a scan is open.
  std::atomic<Step> scanned_step_;
  YieldRequest yield_request_;
  Bell bell_;
  QuarterSums sums_;
  // Whether the last step wrote few quarters of its pages. Otherwise a scan is faster without sums.
  std::atomic<bool> sums_pay_ = false;
  std::atomic<bool> sums_have_paid_ = false;
  uint32_t steps_left_to_pay_ = 0;
  Errand covering_;  // Has sums_ cover the world, or release what they started with.
  std::vector<std::jthread> scanners_;
};

}  // namespace tickrec::capture
