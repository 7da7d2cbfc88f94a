#include "sdk/capture/write_tracker.hpp"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <charconv>

#include "sdk/capture/not_allowed.hpp"

namespace tickrec::capture {
namespace {

// Linux 6.7 interfaces that Debian 12's headers lack.
constexpr uint64_t kProtectShared = 1 << 12;
constexpr uint64_t kProtectUnpopulated = 1 << 13;
constexpr uint64_t kProtectAsync = 1 << 15;

}  // namespace

bool lists_every_write(std::string_view release) {
  const char* const end = release.data() + release.size();
  std::pair<int, int> version;
  const char* const dot = std::from_chars(release.data(), end, version.first).ptr;
  if (dot != end) std::from_chars(dot + 1, end, version.second);
  return version >= std::pair(6, 9);
}

WriteTracker::WriteTracker(std::span<char> world) : PageMap(world) {
  if (utsname kernel{}; uname(&kernel) != 0 || !lists_every_write(kernel.release)) {
    fail(Cause::kSystem, "Linux {} cannot be trusted to list every write; use Linux 6.9 or later",
         kernel.release);
  }
  faults_ = Fd(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY)));
  if (!faults_) {
    not_allowed("userfaultfd", "in a container, use the seccomp profile that ships with tickrec");
  }
  uffdio_api api{.api = UFFD_API, .features = kProtectShared | kProtectUnpopulated | kProtectAsync};
  if (ioctl(faults_.get(), UFFDIO_API, &api) != 0) {
    not_allowed("asynchronous write protection",
                "use a kernel that is built with CONFIG_PTE_MARKER_UFFD_WP");
  }
  if (!track(0, pages())) fail_errno("track writes to the world");
}

bool WriteTracker::track(size_t first, size_t end) const {
  uffdio_register range{.range = {address_of(first), (end - first) * kPageBytes},
                        .mode = UFFDIO_REGISTER_MODE_WP};
  return ioctl(faults_.get(), UFFDIO_REGISTER, &range) == 0;
}

bool WriteTracker::grow(size_t new_pages) {
  if (!track(pages(), new_pages)) return false;
  set_pages(new_pages);
  return true;
}

void WriteTracker::lift(size_t first, size_t end) const {
  uffdio_writeprotect request{.range = {address_of(first), (end - first) * kPageBytes},
                              .mode = UFFDIO_WRITEPROTECT_MODE_DONTWAKE};
  TICKREC_ASSERT(ioctl(faults_.get(), UFFDIO_WRITEPROTECT, &request) == 0);
}

}  // namespace tickrec::capture
