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
struct PagemapScan {
  uint64_t size, flags, start, end, walk_end, regions, region_count, max_pages;
  uint64_t inverted, all_of, any_of, returned;
};
constexpr unsigned long kPagemapScan = _IOWR('f', 16, PagemapScan);
constexpr uint64_t kPageIsWritten = 1 << 1;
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
void WriteTracker::protect(size_t first, size_t end) { scan(first, end, Then::kProtect); }

std::span<const WriteTracker::Run> WriteTracker::written(Then then) {
  const auto base = reinterpret_cast<uint64_t>(world_.data());
  const std::span<Run> runs = scan(0, world_.size() / kPageBytes, then);
  for (Run& run : runs) {
    run.first = (run.first - base) / kPageBytes;
    run.end = (run.end - base) / kPageBytes;
  }
  return runs;
}

// The runs that it returns hold addresses.
std::span<WriteTracker::Run> WriteTracker::scan(size_t first, size_t end, Then then) {
  const auto base = reinterpret_cast<uint64_t>(world_.data());
  size_t found = 0;
  for (uint64_t from = base + first * kPageBytes; from < base + end * kPageBytes;) {
    PagemapScan request{.size = sizeof request,
                        .flags = kFailIfUntracked | (then == Then::kProtect ? kProtectMatching : 0),
                        .start = from,
                        .end = base + end * kPageBytes,
                        .regions = reinterpret_cast<uint64_t>(runs_.data() + found),
                        .region_count = std::min(kRunsPerCall, runs_.size() - found),
                        .all_of = kPageIsWritten,
                        .returned = kPageIsWritten};
    const int count = ioctl(pagemap_.get(), kPagemapScan, &request);
    if (count < 0) fail_errno("list the world's written pages");
    TICKREC_ASSERT(request.walk_end > from);
    found += count;
    from = request.walk_end;
  }
  return std::span(runs_).first(found);
}

}  // namespace tickrec::world
