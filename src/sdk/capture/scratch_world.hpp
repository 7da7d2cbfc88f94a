#pragma once

#include "sdk/capture/memory.hpp"

namespace tickrec::capture {

// A world with no game in it, wherever there is room: for probing the kernel, tests and benchmarks.
class ScratchWorld {
 public:
  explicit ScratchWorld(size_t size) : addresses_(size + kHugePageBytes), memory_(start(), size) {}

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
