#include "rerun/world_file.hpp"

#include <sys/mman.h>

#include "base/limits.hpp"

namespace tickrec::rerun {

WorldFile::WorldFile() : file_(memfd_create("tickrec-world", MFD_CLOEXEC), "make a memory file") {}

void WorldFile::clear(uint64_t size) {
  mapping_.reset();
  if (ftruncate(fd(), 0) != 0) fail_errno("clear the world");
  resize(size);
}

void WorldFile::resize(uint64_t size) {
  limits::check_bytes("the world", size, limits::kWorldBytes);
  if (size == 0 || size % world::kPageBytes != 0) {
    fail(Cause::kDamaged, "a world cannot be {} bytes", size);
  }
  mapping_.reset();
  if (ftruncate(fd(), static_cast<off_t>(size)) != 0) fail_errno("make room for the world");
  mapping_.emplace(world::MemoryFile(Fd(dup(fd()), "map the world")),
                   world::Mapping::Access::kReadWrite);
}

void WorldFile::write(uint64_t offset, BytesView bytes) const {
  if (pwrite(fd(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) != std::ssize(bytes)) {
    fail_errno("find memory for the world");
  }
}

}  // namespace tickrec::rerun
