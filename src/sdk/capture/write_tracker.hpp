#pragma once

#include "sdk/capture/page_map.hpp"

namespace tickrec::capture {

// Whether a kernel, named as by `uname -r`, is 6.9 or later. Until commit 2c7ad9a590d1 it took the
// wrong bit of a swapped or migrating page for "protected", and so could miss a write. A backport
// cannot be told from a name.
bool lists_every_write(std::string_view release);

// Lists the pages that were written, with no help from the writer.
//
// Pages are write-protected by asynchronous userfaultfd (Linux 6.7). The first write to one costs a
// page fault, which the kernel resolves by itself by lifting that page's protection.
class WriteTracker : public PageMap {
 public:
  // Protects nothing yet. Throws kSystem, with the remedy, where this is not allowed.
  explicit WriteTracker(std::span<char> world);

  // Takes in the pages by which the world has grown, unprotected. Returns whether it could.
  bool grow(size_t new_pages);

  // Ends the protection of the pages from `first` up to, but not including, `end`, which then count
  // as written. Any thread may call it, and it is safe in a signal handler.
  void lift(size_t first, size_t end) const;

 private:
  bool track(size_t first, size_t end) const;

  Fd faults_;
};

}  // namespace tickrec::capture
