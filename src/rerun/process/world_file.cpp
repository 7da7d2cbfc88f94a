#include "rerun/process/world_file.hpp"

#include <sys/mman.h>

#include <algorithm>

#include "base/limits.hpp"

namespace tickrec::rerun {
namespace {

void check_size(uint64_t size) {
  limits::check_bytes("the world", size, limits::kWorldBytes);
  if (size == 0 || size % capture::kPageBytes != 0) {
    fail(Cause::kDamaged, "a world cannot be {} bytes", size);
  }
}

uint64_t size_of(int file) { return capture::MemoryFile(Fd(dup(file), "map the world")).size(); }

char* map_privately(void* address, uint64_t size, int file, int access = PROT_READ | PROT_WRITE) {
  const int flags = MAP_PRIVATE | MAP_NORESERVE | (address != nullptr ? MAP_FIXED : 0) |
                    (file < 0 ? MAP_ANONYMOUS : 0);
  void* const mapped = mmap(address, size, access, flags, file, 0);
  if (mapped == MAP_FAILED) fail_errno("map the world");
  return static_cast<char*>(mapped);
}

}  // namespace

WorldFile::WorldFile() : file_(memfd_create("tickrec-world", MFD_CLOEXEC), "make a memory file") {
  void* const mapped =
      mmap(nullptr, limits::kWorldBytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd(), 0);
  if (mapped == MAP_FAILED) fail_errno("map the world");
  bytes_ = {static_cast<char*>(mapped), 0};
}

WorldFile::~WorldFile() { munmap(bytes_.data(), limits::kWorldBytes); }

void WorldFile::clear(uint64_t size) {
  if (ftruncate(fd(), 0) != 0) fail_errno("make room for the world");
  grow(size);
}

void WorldFile::grow(uint64_t size) {
  check_size(size);
  if (ftruncate(fd(), static_cast<off_t>(size)) != 0) fail_errno("make room for the world");
  bytes_ = {bytes_.data(), size};
}

// In parts, since no other thread can allocate during a call, and this one may have little
// priority.
void WorldFile::find_memory() const {
  constexpr size_t kPartBytes = 256 * limits::kKiB;
  for (size_t at = 0; at < bytes_.size(); at += kPartBytes)
    madvise(&bytes_[at], std::min(kPartBytes, bytes_.size() - at), MADV_POPULATE_READ);
}

void WorldFile::follow_size() {
  const uint64_t size = size_of(fd());
  check_size(size);
  bytes_ = {bytes_.data(), size};
}

void WorldFile::write(uint64_t offset, BytesView bytes) const {
  if (pwrite(fd(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) != std::ssize(bytes)) {
    fail_errno("find memory for the world");
  }
}

WorldCopy::WorldCopy(int file, uint64_t size, uintptr_t address) {
  check_size(size);
  auto* start = reinterpret_cast<char*>(address);
  if (address == 0) {
    reserved_bytes_ = limits::kWorldBytes;
    start = map_privately(nullptr, reserved_bytes_, -1, PROT_NONE);
  }
  bytes_ = {start, 0};
  grow(size);
  rebase(file);
}

void WorldCopy::rebase(int file) {
  map_privately(bytes_.data(), std::min(bytes_.size(), size_of(file)), file);
}

void WorldCopy::grow(uint64_t size) {
  check_size(size);
  if (size <= bytes_.size()) return;
  char* const added = map_privately(bytes_.data() + bytes_.size(), size - bytes_.size(), -1);
  madvise(added, size - bytes_.size(), MADV_NOHUGEPAGE);  // One would count as 512 written pages.
  note_growth(size);
}

WorldCopy::~WorldCopy() { munmap(bytes_.data(), std::max(bytes_.size(), reserved_bytes_)); }

}  // namespace tickrec::rerun
