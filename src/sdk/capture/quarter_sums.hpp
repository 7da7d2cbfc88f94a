#pragma once

#include <atomic>

#include "sdk/capture/growing_array.hpp"
#include "sdk/capture/page_hash.hpp"

namespace tickrec::capture {

// Hashes a page again without reading the quarters of it that were not written.
//
// XXH3 sums up each KiB by itself, and then mixes the four sums. So the sums are kept, which takes
// a sixteenth of the memory that they stand for. The result is always that of hash_page().
class QuarterSums {
 public:
  // It covers no page yet.
  QuarterSums();

  // Whether keeping sums would have spared a step with these writes enough to be worth its memory.
  static bool would_pay(std::span<const WrittenPage> written);

  // Keeps sums for this many pages from now on. It takes their memory at once, so a thread that
  // must not wait leaves this call to another.
  void cover(size_t pages);
  size_t covered_pages() const { return covered_pages_; }
  // Covers no page from now on. Its memory stays until release(), which may wait as cover() does.
  void uncover() { covered_pages_ = 0; }
  void release();

  // Every write must be reported by one of these two before its page is hashed again.
  void forget(WrittenPage written);
  void forget(size_t first_page, size_t end_page);

  // `bytes` points at the page itself. These are prefetch_page() and hash_page(), but read less.
  void prefetch(const char* bytes, size_t page) const;
  uint64_t hash(const char* bytes, size_t page);

  // hash() in two halves, for a covered page. The first may run on another thread, even as the page
  // is written and forgotten, but not beside hash() or trust(). Only the second relies on its sums.
  uint64_t sum_up(const char* bytes, size_t page) const;
  void trust(size_t page);

 private:
  Quarters known(size_t page) const;
  void set_known(size_t page, Quarters quarters);
  PageSums& sums(size_t page) const;

  const GrowingArray<std::atomic<Quarters>> known_{kMostPages, kMostPages};
  const Mapping sums_{kMostPages * sizeof(PageSums)};
  std::atomic<size_t> covered_pages_ = 0;
};

}  // namespace tickrec::capture
