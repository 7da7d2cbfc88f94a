#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "world/mapping.hpp"

namespace tickrec::world {

// The world's memory: a shared memory file, mapped at the address that the game was linked for.
// Other processes map the same file to copy checkpoints or to fill in a restored world. The
// range stays mapped after this is destroyed, since the game's library has its globals there.
class Memory {
 public:
  // Maps a new file of `size` zero bytes over whatever lies at `address`. Both are whole pages.
  // It is made of huge pages where the kernel has them free, which speeds up a scan.
  Memory(uintptr_t address, size_t size);
  // Maps all of `file`, as it is, over whatever lies at `address`.
  Memory(uintptr_t address, MemoryFile file);

  std::span<char> bytes() const { return bytes_; }
  size_t pages() const { return bytes_.size() / kPageBytes; }
  const MemoryFile& file() const { return file_; }

 private:
  MemoryFile file_;
  std::span<char> bytes_;
};

}  // namespace tickrec::world
