#pragma once

#include "sdk/capture/threads.hpp"

namespace tickrec::capture {

// Hashing a page that is not in the processor's caches.
constexpr Duration kUsualPageHash = std::chrono::nanoseconds(300);

// What tracking costs a step, with the cold caches that a step meets.
struct TrackingCosts {
  // Times some page faults on this machine. Throws as WriteTracker does.
  static TrackingCosts measure();
  // Reckons everything in proportion to a fault that was timed with warm caches.
  static TrackingCosts from_warm_fault(Duration timed);
  // Those of an ordinary virtual machine with Linux 6.18. No machine is taken to be faster.
  static TrackingCosts usual() { return from_warm_fault({}); }

  Duration fault;
  // Splitting the mapping of a huge page, which the first tracked write to it does.
  Duration split;
  // Writing all over a huge page that has been split, once its page table has left the caches.
  Duration cold_walk;
  // Lifting the protection of a page that was allocated as part of a huge one, and of any other.
  Duration huge_lift;
  Duration small_lift;
};

}  // namespace tickrec::capture
