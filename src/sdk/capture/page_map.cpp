#include "sdk/capture/page_map.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>

#include "base/limits.hpp"
#include "sdk/capture/not_allowed.hpp"

namespace tickrec::capture {
namespace {

// Linux 6.7 interfaces that Debian 12's headers lack.
constexpr uint64_t kPageIsWritten = 1 << 1;
constexpr uint64_t kPageIsPresent = 1 << 3;
constexpr uint64_t kPageIsHuge = 1 << 6;
struct PagemapScan {
  uint64_t size = sizeof(PagemapScan);
  uint64_t flags, start, end, walk_end, regions, region_count, max_pages, inverted;
  uint64_t all_of = kPageIsWritten, any_of, returned = kPageIsWritten;
};
constexpr unsigned long kPagemapScan = _IOWR('f', 16, PagemapScan);
constexpr uint64_t kProtectMatching = 1 << 0;
constexpr uint64_t kFailIfUntracked = 1 << 1;

// The kernel makes a buffer for the runs in each call. A small one comes from a slab, but a large
// one is new pages, and a virtual machine's first touch of a page can take 10 ms.
constexpr size_t kRunsPerCall = 40;

// Returns how many runs of matching pages it listed.
size_t scan(const Fd& pagemap, PagemapScan& request) {
  const int count = ioctl(pagemap.get(), kPagemapScan, &request);
  if (count < 0) fail_errno("scan the world's page tables");
  TICKREC_ASSERT(request.walk_end > request.start);
  return count;
}

}  // namespace

PageMap::PageMap(std::span<char> world)
    : address_(reinterpret_cast<uint64_t>(world.data())),
      runs_(0, limits::kWorldBytes / kPageBytes) {
  set_pages(world.size() / kPageBytes);
  std::ranges::fill(runs_, Run{});  // So that no step is the first to touch their memory.
  file_ = Fd(open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  if (!file_) {
    not_allowed("/proc/self/pagemap", "mount /proc, and open the room before changing user");
  }
}

// At most every other page starts a run.
void PageMap::set_pages(size_t pages) {
  pages_ = pages;
  runs_.grow(pages / 2 + 1);
}

bool PageMap::is_huge(size_t page) const {
  Run run{};
  PagemapScan request{.start = address_of(page),
                      .end = address_of(page + 1),
                      .regions = reinterpret_cast<uint64_t>(&run),
                      .region_count = 1,
                      .all_of = kPageIsHuge,
                      .returned = kPageIsHuge};
  return scan(file_, request) > 0;
}

size_t PageMap::count_touched(size_t first, size_t end, size_t most) const {
  std::array<Run, kRunsPerCall> runs{};
  size_t count = 0;
  for (uint64_t from = address_of(first); from < address_of(end) && count < most;) {
    PagemapScan request{.start = from,
                        .end = address_of(end),
                        .regions = reinterpret_cast<uint64_t>(runs.data()),
                        .region_count = runs.size(),
                        .max_pages = most - count,
                        .all_of = kPageIsPresent,
                        .returned = kPageIsPresent};
    for (const Run& run : std::span(runs).first(scan(file_, request)))
      count += (run.end - run.first) / kPageBytes;
    from = request.walk_end;
  }
  return count;
}

// PAGEMAP_SCAN protects several times faster than UFFDIO_WRITEPROTECT.
void PageMap::protect(size_t first, size_t end) const {
  PagemapScan request{
      .flags = kProtectMatching, .start = address_of(first), .end = address_of(end)};
  scan(file_, request);
}

std::span<const PageMap::Run> PageMap::written(Then then, size_t first, size_t end) {
  const uint64_t base = address_of(0);
  size_t found = 0;
  const uint64_t until = address_of(std::min(end, pages_));
  for (uint64_t from = address_of(first); from < until;) {
    PagemapScan request{.flags = kFailIfUntracked | (then == Then::kProtect ? kProtectMatching : 0),
                        .start = from,
                        .end = until,
                        .regions = reinterpret_cast<uint64_t>(runs_.begin() + found),
                        .region_count = std::min(kRunsPerCall, runs_.size() - found)};
    found += scan(file_, request);
    from = request.walk_end;
  }
  for (Run& run : std::span(runs_.begin(), found)) {
    run.first = (run.first - base) / kPageBytes;
    run.end = (run.end - base) / kPageBytes;
  }
  return std::span(runs_.begin(), found);
}

}  // namespace tickrec::capture
