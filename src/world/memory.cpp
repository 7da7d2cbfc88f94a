#include "world/memory.hpp"

#include <sys/mman.h>

#include <fstream>
#include <iterator>
#include <sstream>
#include <vector>

#include "base/limits.hpp"

namespace tickrec::world {
namespace {

constexpr int kCollapse = 25;  // MADV_COLLAPSE, which Debian 12's headers lack.

// Each line ends with a zone's counts of free runs of 512 and of 1,024 pages.
uint64_t free_huge_bytes() {
  std::ifstream zones("/proc/buddyinfo");
  uint64_t huge_pages = 0;
  for (std::string line; std::getline(zones, line);) {
    std::istringstream fields(line);
    const std::vector<std::string> words(std::istream_iterator<std::string>(fields), {});
    if (words.size() == 15) huge_pages += std::stoull(words[13]) + 2 * std::stoull(words[14]);
  }
  return huge_pages * kHugePageBytes;
}

MemoryFile file_of_huge_pages(uintptr_t address, size_t size) {
  limits::check_bytes("the world", size, limits::kWorldBytes);
  MemoryFile file("tickrec-world", size);
  // To make more, the kernel would move other rooms' pages, and stall a step that touched one.
  if (free_huge_bytes() < 2 * size) return file;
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
