#pragma once

#include <cstdint>

namespace tickrec::rerun {

// Lets plays that a process runs side by side take turns at its memory. One always goes ahead,
// however large it is. They go in the order in which they came.
class MemoryTurn {
 public:
  // Waits until that many plays of such a world fit beside those that have their turn.
  MemoryTurn(uint64_t world_bytes, unsigned plays);
  MemoryTurn(const MemoryTurn&) = delete;
  ~MemoryTurn();

  // At least 1.
  static unsigned plays_that_fit(uint64_t world_bytes);

 private:
  const uint64_t bytes_;
};

}  // namespace tickrec::rerun
