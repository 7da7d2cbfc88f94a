#pragma once

#include <span>
#include <vector>

#include "world/mapping.hpp"

namespace tickrec::world {

// Lists the pages that were written, with no help from the writer.
//
// Pages are write-protected by asynchronous userfaultfd (Linux 6.7). The first write to one costs a
// page fault, which the kernel resolves by itself by lifting that page's protection.
class WriteTracker {
 public:
  // Protects nothing yet. Throws kSystem, with the remedy, where this is not allowed.
  explicit WriteTracker(std::span<char> world);

  // Needed again whenever other page tables have been moved to the world's address.
  void attach();
  // Protects the pages from `first` up to, but not including, `end`. Any thread may call it.
  // It does nothing while other page tables are at the world's address.
  void protect(size_t first, size_t end) const;

  // Pages from `first` up to, but not including, `end`.
  struct Run {
    uint64_t first, end;
    uint64_t categories;  // The kernel's.
  };
  enum class Then { kLeaveOpen, kProtect };
  // The unprotected pages, in order, among those from `first` up to `end`. Valid until the next
  // call.
  std::span<const Run> written(Then then, size_t first = 0, size_t end = SIZE_MAX);

 private:
  std::span<char> world_;
  Fd pagemap_;
  Fd faults_;
  std::vector<Run> runs_;
};

}  // namespace tickrec::world
