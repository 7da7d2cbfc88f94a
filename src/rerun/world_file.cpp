#include "rerun/world_file.hpp"

#include <sys/mman.h>

#include "base/limits.hpp"

namespace tickrec::rerun {
namespace {

void check_size(uint64_t size) {
  limits::check_bytes("the world", size, limits::kWorldBytes);
  if (size == 0 || size % capture::kPageBytes != 0) {
    fail(Cause::kDamaged, "a world cannot be {} bytes", size);
  }
}

char* map_privately(void* address, uint64_t size, int file) {
  const int flags = MAP_PRIVATE | MAP_NORESERVE | (address != nullptr ? MAP_FIXED : 0) |
                    (file < 0 ? MAP_ANONYMOUS : 0);
  void* const mapped = mmap(address, size, PROT_READ | PROT_WRITE, flags, file, 0);
  if (mapped == MAP_FAILED) fail_errno("map the world");
  return static_cast<char*>(mapped);
}

}  // namespace

WorldFile::WorldFile() : file_(memfd_create("tickrec-world", MFD_CLOEXEC), "make a memory file") {}

void WorldFile::clear(uint64_t size) {
  check_size(size);
  mapping_.reset();
  if (ftruncate(fd(), 0) != 0 || ftruncate(fd(), static_cast<off_t>(size)) != 0) {
    fail_errno("make room for the world");
  }
  mapping_.emplace(capture::MemoryFile(Fd(dup(fd()), "map the world")),
                   capture::Mapping::Access::kReadWrite);
}

void WorldFile::write(uint64_t offset, BytesView bytes) const {
  if (pwrite(fd(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) != std::ssize(bytes)) {
    fail_errno("find memory for the world");
  }
}

WorldCopy::WorldCopy(int file, uint64_t size, uintptr_t address) {
  check_size(size);
  const uint64_t file_bytes = capture::MemoryFile(Fd(dup(file), "map the world")).size();
  bytes_ = {map_privately(reinterpret_cast<void*>(address), size, -1), size};
  madvise(bytes_.data(), size, MADV_NOHUGEPAGE);  // One would count as 512 written pages.
  map_privately(bytes_.data(), std::min(size, file_bytes), file);
}

WorldCopy::~WorldCopy() { munmap(bytes_.data(), bytes_.size()); }

}  // namespace tickrec::rerun
