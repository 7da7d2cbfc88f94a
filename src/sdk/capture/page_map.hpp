#pragma once

#include <cstdint>
#include <span>

#include "sdk/capture/growing_array.hpp"

namespace tickrec::capture {

// Reads and changes the page tables of a world, through /proc/self/pagemap (Linux 6.7).
class PageMap {
 public:
  // Throws kSystem, with the remedy, where this is not allowed.
  explicit PageMap(std::span<char> world);

  // Pages from `first` up to, but not including, `end`.
  struct Run {
    uint64_t first, end;
    uint64_t categories;  // The kernel's.
  };

  size_t pages() const { return pages_; }
  // Whether this page is mapped as part of a huge one.
  bool is_huge(size_t page) const;
  // How many of the pages from `first` up to `end` have been touched, counting no further than
  // `most`. They may lie past pages(). Safe in a signal handler.
  size_t count_touched(size_t first, size_t end, size_t most) const;

  // ---- Only for a world that has a WriteTracker ----

  // Any thread may call it. Protecting part of a huge page splits its mapping into small ones.
  void protect(size_t first, size_t end) const;

  enum class Then { kLeaveOpen, kProtect };
  // The unprotected pages, in order, among those from `first` up to `end`. Valid until the next
  // call.
  std::span<const Run> written(Then then, size_t first = 0, size_t end = SIZE_MAX);

 protected:
  uint64_t address_of(size_t page) const { return address_ + page * kPageBytes; }
  void set_pages(size_t pages);

 private:
  const uint64_t address_;
  size_t pages_ = 0;
  Fd file_;
  GrowingArray<Run> runs_;
};

}  // namespace tickrec::capture
