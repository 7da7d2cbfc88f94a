#include "world/memory.hpp"

#include <sys/mman.h>

#include "base/limits.hpp"

namespace tickrec::world {
namespace {

constexpr int kCollapse = 25;  // MADV_COLLAPSE, which Debian 12's headers lack.

MemoryFile file_of_huge_pages(uintptr_t address, size_t size) {
  limits::check_bytes("the world", size, limits::kWorldBytes);
  MemoryFile file("tickrec-world", size);
  const std::span<char> bytes = map_at(file, address, size);
  // The kernel collapses only a range that has at least one page. If it declines, small ones do.
  for (size_t at = 0; at < size; at += kHugePageBytes) bytes[at] = 0;
  madvise(bytes.data(), size, kCollapse);
  return file;
}

}  // namespace

Memory::Memory(uintptr_t address, size_t size)
    : Memory(address, file_of_huge_pages(address, size)) {}

Memory::Memory(uintptr_t address, MemoryFile file) : file_(std::move(file)) {
  TICKREC_ASSERT(address % kPageBytes == 0 && file_.size() % kPageBytes == 0);
  bytes_ = map_populated(file_, address);
}

}  // namespace tickrec::world
