#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "world/mapping.hpp"

namespace tickrec::world {

// The world's memory: a shared memory file, mapped at the address that the game was linked for.
// Other processes map the same file to copy checkpoints or to fill in a restored world.
class Memory {
 public:
  // Maps a new file of `size` zero bytes over whatever lies at `address`. The first `keep_bytes`
  // (the game's globals) keep what they hold now. Address and size are whole pages.
  Memory(uintptr_t address, size_t size, size_t keep_bytes = 0);
  // Maps all of `file`, as it is, over whatever lies at `address`.
  Memory(uintptr_t address, MemoryFile file);
  // Leaves the range mapped: the game's library lies in it, and may outlive this.
  ~Memory() = default;

  std::span<char> bytes() const { return bytes_; }
  size_t pages() const { return bytes_.size() / kPageBytes; }
  const MemoryFile& file() const { return file_; }

 private:
  MemoryFile file_;
  std::span<char> bytes_;
};

}  // namespace tickrec::world
