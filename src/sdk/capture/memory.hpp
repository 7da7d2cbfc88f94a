#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "sdk/capture/mapping.hpp"

namespace tickrec::capture {

// A live world's memory, at the address that the game was linked for. The range stays mapped after
// this is destroyed, since the game's library has its globals there.
//
// It is private to the process. A tracked write to shared memory would take the page's lock, and so
// wait for any kernel thread that was preempted while holding that.
class Memory {
 public:
  // Maps `size` zero bytes over whatever lies at `address`, which starts a huge page. It is made of
  // huge pages where the kernel can find them.
  Memory(uintptr_t address, size_t size) : Memory(address, size, size) {}
  // The same, and reserves the addresses after it, which the game's loader opens as it needs them.
  Memory(uintptr_t address, size_t size, size_t capacity);

  // Takes note of what the loader has opened.
  void grow(size_t size);
  // Makes huge pages of what has been written so far. It takes too long to do between steps.
  void collapse() const;

  size_t capacity() const { return capacity_; }
  std::span<char> bytes() const { return bytes_; }
  size_t pages() const { return bytes_.size() / kPageBytes; }

 private:
  std::span<char> bytes_;
  size_t capacity_;
};

}  // namespace tickrec::capture
