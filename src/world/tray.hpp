#pragma once

#include <array>
#include <functional>
#include <span>

#include "world/mapping.hpp"
#include "world/threads.hpp"

namespace tickrec::world {

// Shared memory on which a room hands copies of its world's pages to another process, when asked.
//
// That process could read the room's memory by itself, but would hold the lock on the room's
// address space meanwhile, and might be preempted there. All zeroes is a valid start.
class Tray {
 public:
  // A heavy step's pages fit at once, since a busy core may not allow two turns between steps.
  static constexpr size_t kPages = 2048;

  // Returns the bytes of up to kPages pages, one after another, which stay until the next call. A
  // page that is being written may be torn. If the room is slow to answer, `keep_waiting` is asked
  // now and then, and if it says no, nothing is returned. One caller at a time, but it may die.
  std::span<const char> fetch(std::span<const uint32_t> pages,
                              const std::function<bool()>& keep_waiting);

  // Gives its memory back, until it is used again. Only after a fetch that was answered.
  void trim();

  // The room's end: a thread that fills the tray. It gives way to hashing.
  Errand serve(std::span<const char> world) {
    return {"tickrec-tray", [this, world] { fill(world); }, kNiceness, &asked_};
  }

 private:
  static constexpr int kNiceness = 7;

  bool wait_until_served(const std::function<bool()>& keep_waiting);
  void fill(std::span<const char> world);

  Bell asked_;
  Bell served_;
  std::atomic<uint32_t> pages_owed_;  // All below is the room's until it sets this to zero.
  std::array<uint32_t, kPages> pages_;
  alignas(kPageBytes) std::array<char, kPages * kPageBytes> bytes_;
};

}  // namespace tickrec::world
