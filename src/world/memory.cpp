#include "world/memory.hpp"

#include <cstring>

#include "base/limits.hpp"

namespace tickrec::world {
namespace {

MemoryFile file_starting_with(uintptr_t address, size_t size, size_t keep_bytes) {
  limits::check_bytes("the world", size, limits::kWorldBytes);
  TICKREC_ASSERT(keep_bytes <= size);
  MemoryFile file("tickrec-world", size);
  if (keep_bytes > 0) {
    const Mapping view(file, Mapping::Access::kReadWrite);
    std::memcpy(view.bytes().data(), reinterpret_cast<const void*>(address), keep_bytes);
  }
  return file;
}

}  // namespace

Memory::Memory(uintptr_t address, size_t size, size_t keep_bytes)
    : Memory(address, file_starting_with(address, size, keep_bytes)) {}

Memory::Memory(uintptr_t address, MemoryFile file) : file_(std::move(file)) {
  TICKREC_ASSERT(address % kPageBytes == 0 && file_.size() % kPageBytes == 0);
  bytes_ = map_populated(file_, address);
}

}  // namespace tickrec::world
