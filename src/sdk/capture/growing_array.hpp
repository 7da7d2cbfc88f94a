#pragma once

#include <atomic>

#include "base/error.hpp"
#include "sdk/capture/mapping.hpp"

namespace tickrec::capture {

// A table that grows with a world. Its elements start as zero bytes, never move, and take no memory
// until they are used, so growing costs nothing and other threads may read meanwhile.
template <typename T>
class GrowingArray {
 public:
  GrowingArray(size_t size, size_t capacity) : memory_(capacity * sizeof(T)) { grow(size); }

  void grow(size_t size) {
    TICKREC_ASSERT(size * sizeof(T) <= memory_.bytes().size());
    size_.store(size, std::memory_order_relaxed);
  }

  size_t size() const { return size_.load(std::memory_order_relaxed); }
  T* begin() const { return reinterpret_cast<T*>(memory_.bytes().data()); }
  T* end() const { return begin() + size(); }
  T& operator[](size_t index) const { return begin()[index]; }

 private:
  Mapping memory_;
  std::atomic<size_t> size_;
};

}  // namespace tickrec::capture
