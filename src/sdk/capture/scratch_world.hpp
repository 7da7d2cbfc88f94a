#pragma once

#include <sys/mman.h>

#include <algorithm>

#include "base/error.hpp"
#include "sdk/capture/memory.hpp"

namespace tickrec::capture {

// A world with no game in it, wherever there is room: for probing the kernel, tests and benchmarks.
class ScratchWorld {
 public:
  explicit ScratchWorld(size_t size, size_t capacity = 0)
      : addresses_(std::max(size, capacity) + kHugePageBytes),
        memory_(start(), size, std::max(size, capacity)) {}

  // As a game's loader does it.
  void grow(size_t size) {
    TICKREC_ASSERT(mprotect(bytes().data(), size, PROT_READ | PROT_WRITE) == 0);
    memory_.grow(size);
  }

  const Memory& memory() const { return memory_; }
  std::span<char> bytes() const { return memory_.bytes(); }

 private:
  uintptr_t start() const {
    const auto reserved = reinterpret_cast<uintptr_t>(addresses_.bytes().data());
    return (reserved + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
  }

  Mapping addresses_;
  Memory memory_;
};

}  // namespace tickrec::capture
