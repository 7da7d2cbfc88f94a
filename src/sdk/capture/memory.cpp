#include "sdk/capture/memory.hpp"

#include <sys/mman.h>

#include "base/limits.hpp"

namespace tickrec::capture {
namespace {

constexpr int kCollapse = 25;      // MADV_COLLAPSE, which Debian 12's headers lack.
constexpr int kCollapseTries = 3;  // Each costs little where the pages are huge already.

}  // namespace

Memory::Memory(uintptr_t address, size_t size, size_t capacity) : capacity_(capacity) {
  limits::check_bytes("the world", size, limits::kWorldBytes);
  TICKREC_ASSERT(address % kHugePageBytes == 0 && size % kPageBytes == 0 && size <= capacity);
  bytes_ = map_zeroes_at(address, size);
  if (capacity > size && mmap(bytes_.data() + size, capacity - size, PROT_NONE,
                              MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == MAP_FAILED) {
    fail_errno("reserve addresses for the world");
  }
  // After a fork, a step would have to copy each page that it wrote.
  madvise(bytes_.data(), capacity, MADV_DONTFORK);
  madvise(bytes_.data(), capacity, MADV_HUGEPAGE);
  for (size_t at = 0; at < size; at += kPageBytes) bytes_[at] = 0;
  collapse();
}

void Memory::grow(size_t size) {
  TICKREC_ASSERT(size >= bytes_.size() && size <= capacity_ && size % kPageBytes == 0);
  bytes_ = {bytes_.data(), size};
}

void Memory::collapse() const {
  madvise(bytes_.data(), bytes_.size(), MADV_HUGEPAGE);
  // For a kernel that is set not to give huge pages at a fault. It passes over any that is busy.
  for (int tries = 0; tries < kCollapseTries; ++tries)
    madvise(bytes_.data(), bytes_.size(), kCollapse);
  // Unused heap is then the kernel's one huge page of zeroes, which is quick to protect and to
  // list.
  for (size_t at = 0; at < bytes_.size(); at += kHugePageBytes)
    static_cast<void>(+static_cast<volatile char&>(bytes_[at]));
  // If it made one later, a step would wait for the copy.
  madvise(bytes_.data(), capacity_, MADV_NOHUGEPAGE);
}

}  // namespace tickrec::capture
