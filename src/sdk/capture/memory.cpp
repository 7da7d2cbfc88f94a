#include "sdk/capture/memory.hpp"

#include <sys/mman.h>

#include "base/limits.hpp"

namespace tickrec::capture {
namespace {

constexpr int kCollapse = 25;  // MADV_COLLAPSE, which Debian 12's headers lack.

}  // namespace

Memory::Memory(uintptr_t address, size_t size) {
  limits::check_bytes("the world", size, limits::kWorldBytes);
  TICKREC_ASSERT(address % kHugePageBytes == 0 && size % kPageBytes == 0);
  bytes_ = map_zeroes_at(address, size);
  const auto advise = [&](int advice) { madvise(bytes_.data(), size, advice); };
  advise(MADV_DONTFORK);  // After a fork, a step would have to copy each page that it wrote.
  advise(MADV_HUGEPAGE);
  for (size_t at = 0; at < size; at += kPageBytes) bytes_[at] = 0;
  advise(kCollapse);        // For a kernel that is set not to give huge pages at a fault.
  advise(MADV_NOHUGEPAGE);  // If it made one later, a step would wait for the copy.
}

}  // namespace tickrec::capture
