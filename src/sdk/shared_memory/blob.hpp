#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tickrec::shared_memory {

// Up to `Capacity` bytes in shared memory. A reader that sees the size sees the bytes too.
template <size_t Capacity>
struct Blob {
  void set(BytesView value) {
    TICKREC_ASSERT(value.size() <= Capacity);
    value.copy(bytes.data(), value.size());
    size = value.size();
  }
  BytesView get() const { return {bytes.data(), std::min<size_t>(size, Capacity)}; }

  std::atomic<uint32_t> size;
  std::array<char, Capacity> bytes;
};

}  // namespace tickrec::shared_memory
