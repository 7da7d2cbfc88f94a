#include "world/write_tracker.hpp"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/error.hpp"

namespace tickrec::world {
namespace {

// Linux 6.7 interfaces that Debian 12's headers lack.
constexpr uint64_t kPageIsWritten = 1 << 1;
struct PagemapScan {
  uint64_t size = sizeof(PagemapScan);
  uint64_t flags, start, end, walk_end, regions, region_count, max_pages, inverted;
  uint64_t all_of = kPageIsWritten, any_of, returned = kPageIsWritten;
};
constexpr unsigned long kPagemapScan = _IOWR('f', 16, PagemapScan);
constexpr uint64_t kProtectMatching = 1 << 0;
constexpr uint64_t kFailIfUntracked = 1 << 1;
constexpr uint64_t kProtectShared = 1 << 12;
constexpr uint64_t kProtectUnpopulated = 1 << 13;
constexpr uint64_t kProtectAsync = 1 << 15;

// The kernel makes a buffer for the runs in each call. A small one comes from a slab, but a large
// one is new pages, and a virtual machine's first touch of a page can take 10 ms.
constexpr size_t kRunsPerCall = 40;

[[noreturn]] void not_allowed(std::string_view what, std::string_view remedy) {
  fail(Cause::kSystem, "{} is not available ({}); {}", what, std::strerror(errno), remedy);
}

uint64_t address_of(std::span<char> world, size_t page) {
  return reinterpret_cast<uint64_t>(world.data()) + page * kPageBytes;
}

// Returns how many runs of written pages it listed.
size_t scan(const Fd& pagemap, PagemapScan& request) {
  const int count = ioctl(pagemap.get(), kPagemapScan, &request);
  if (count < 0) fail_errno("scan the world's page tables");
  TICKREC_ASSERT(request.walk_end > request.start);
  return count;
}

}  // namespace

WriteTracker::WriteTracker(std::span<char> world)
    : world_(world), runs_(world.size() / kPageBytes / 2 + 1) {
  pagemap_ = Fd(open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  if (pagemap_.get() < 0) {
    not_allowed("/proc/self/pagemap", "mount /proc, and open the room before changing user");
  }
  faults_ = Fd(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY)));
  if (faults_.get() < 0) {
    not_allowed("userfaultfd", "in a container, use the seccomp profile that ships with tickrec");
  }
  uffdio_api api{.api = UFFD_API, .features = kProtectShared | kProtectUnpopulated | kProtectAsync};
  if (ioctl(faults_.get(), UFFDIO_API, &api) != 0) {
    not_allowed("asynchronous write protection", "use Linux 6.12.11 or later");
  }
  attach();
}

void WriteTracker::attach() {
  uffdio_register range{.range = {reinterpret_cast<uint64_t>(world_.data()), world_.size()},
                        .mode = UFFDIO_REGISTER_MODE_WP};
  if (ioctl(faults_.get(), UFFDIO_REGISTER, &range) != 0) fail_errno("track writes to the world");
}

// PAGEMAP_SCAN protects several times faster than UFFDIO_WRITEPROTECT.
void WriteTracker::protect(size_t first, size_t end) const {
  PagemapScan request{.flags = kProtectMatching,
                      .start = address_of(world_, first),
                      .end = address_of(world_, end)};
  scan(pagemap_, request);
}

std::span<const WriteTracker::Run> WriteTracker::written(Then then, size_t first, size_t end) {
  const uint64_t base = address_of(world_, 0);
  size_t found = 0;
  const uint64_t until = address_of(world_, std::min(end, world_.size() / kPageBytes));
  for (uint64_t from = address_of(world_, first); from < until;) {
    PagemapScan request{.flags = kFailIfUntracked | (then == Then::kProtect ? kProtectMatching : 0),
                        .start = from,
                        .end = until,
                        .regions = reinterpret_cast<uint64_t>(runs_.data() + found),
                        .region_count = std::min(kRunsPerCall, runs_.size() - found)};
    found += scan(pagemap_, request);
    from = request.walk_end;
  }
  for (Run& run : std::span(runs_).first(found)) {
    run.first = (run.first - base) / kPageBytes;
    run.end = (run.end - base) / kPageBytes;
  }
  return std::span(runs_).first(found);
}

}  // namespace tickrec::world
