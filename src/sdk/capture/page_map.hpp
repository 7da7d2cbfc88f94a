#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "sdk/capture/mapping.hpp"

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

  // Whether this page is mapped as part of a huge one.
  bool is_huge(size_t page) const;

  // ---- Only for a world that has a WriteTracker ----

  // Any thread may call it. Protecting part of a huge page splits its mapping into small ones.
  void protect(size_t first, size_t end) const;

  enum class Then { kLeaveOpen, kProtect };
  // The unprotected pages, in order, among those from `first` up to `end`. Valid until the next
  // call.
  std::span<const Run> written(Then then, size_t first = 0, size_t end = SIZE_MAX);

 protected:
  uint64_t address_of(size_t page) const {
    return reinterpret_cast<uint64_t>(world_.data()) + page * kPageBytes;
  }

 private:
  std::span<char> world_;
  Fd file_;
  std::vector<Run> runs_;
};

}  // namespace tickrec::capture
