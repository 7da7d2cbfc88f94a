#include "sdk/capture/mapping.hpp"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "base/error.hpp"
#include "base/text.hpp"

namespace tickrec::capture {
namespace {

std::span<char> map(uintptr_t address, size_t size, int protection, int flags, int fd) {
  void* const at = mmap(reinterpret_cast<void*>(address), size, protection, flags, fd, 0);
  if (at == MAP_FAILED) fail_errno(fmt::format("map {} bytes of memory", size));
  return {static_cast<char*>(at), size};
}

// In a server that has called mlockall(), the kernel would otherwise find memory for all of it.
std::span<char> map_on_demand(size_t size, int protection, int flags, int fd) {
  const std::span<char> bytes = map(0, size, PROT_NONE, flags, fd);
  munlock(bytes.data(), size);
  if (mprotect(bytes.data(), size, protection) != 0) {
    munmap(bytes.data(), size);
    fail_errno(fmt::format("map {} bytes of memory", size));
  }
  return bytes;
}

}  // namespace

MemoryFile::MemoryFile(const char* name, size_t size)
    : file_(memfd_create(name, MFD_CLOEXEC)), size_(size) {
  // Past it, the kernel would kill the process.
  if (rlimit most{}; getrlimit(RLIMIT_FSIZE, &most) == 0 && size > most.rlim_cur) {
    fail(Cause::kSystem,
         "shared memory of {} counts as a file, and this process's files are limited to {}; raise "
         "that with 'ulimit -f' or LimitFSIZE",
         format_size(size), format_size(most.rlim_cur));
  }
  if (fd() < 0 || ftruncate(fd(), static_cast<off_t>(size)) != 0) {
    fail_errno(fmt::format("make {} bytes of shared memory", size));
  }
}

MemoryFile::MemoryFile(Fd file) : file_(std::move(file)) {
  struct stat status{};
  if (fstat(fd(), &status) != 0) fail_errno("open inherited shared memory");
  size_ = status.st_size;
}

Mapping::Mapping(const MemoryFile& file, Access access)
    : bytes_(map_on_demand(file.size(),
                           access == Access::kRead ? PROT_READ : PROT_READ | PROT_WRITE, MAP_SHARED,
                           file.fd())) {}

Mapping::Mapping(size_t size)
    : bytes_(map_on_demand(size, PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1)) {
  madvise(bytes_.data(), size, MADV_NOHUGEPAGE);  // One would take 2 MiB for the first byte.
}

Mapping::~Mapping() { munmap(bytes_.data(), bytes_.size()); }

std::span<char> map_zeroes_at(uintptr_t address, size_t size) {
  return map(address, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1);
}

std::span<char> map_populated(const MemoryFile& file, uintptr_t address) {
  const std::span<char> bytes =
      map(address, file.size(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file.fd());
  // A read maps sixteen pages at a time, and in a memory file it maps them writable.
  if (madvise(bytes.data(), bytes.size(), MADV_POPULATE_READ) != 0 && errno != EINVAL) {
    fail_errno(fmt::format("commit {} bytes of memory to the world", bytes.size()));
  }
  return bytes;
}

__attribute__((no_sanitize("thread"))) void touch(const void* byte) {
  *static_cast<const volatile char*>(byte);
}

}  // namespace tickrec::capture
