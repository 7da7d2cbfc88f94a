#pragma once

#include "world/memory.hpp"

namespace tickrec::world {

// Addresses for up to `size` bytes of the world's file, aligned so that the kernel can map huge
// pages there and move whole page tables in and out.
class Slot {
 public:
  enum class Pages { kAny, kSmall };
  Slot(const Memory& memory, size_t size, Pages pages);

  std::span<char> bytes() const { return bytes_; }

 private:
  Mapping reserved_;
  std::span<char> bytes_;
};

// Two sets of page tables for the start of the world, of which one is at the world's address:
//
//   tracked  can be write-protected, so that each first write to a page is seen and costs a fault
//   open     writable throughout, so that writes are free and unseen
//
// Lifting protection in place would touch the kernel's record of every page. Swapping the views
// touches only page tables, and is several times faster.
class Views {
 public:
  // Starts open. `size` is a whole number of pages.
  Views(const Memory& memory, size_t size);

  std::span<char> bytes() const { return bytes_; }

  // Each must follow the other. Both are safe in a signal handler.
  void swap_in_tracked();
  void swap_in_open();

 private:
  std::span<char> bytes_;
  Slot parked_tracked_;
  Slot parked_open_;
};

}  // namespace tickrec::world
