#pragma once

#include "world/page_map.hpp"
#include "world/threads.hpp"

namespace tickrec::world {

// What tracking costs a step on this machine, with the cold caches that a step meets.
class TrackingCosts {
 public:
  // Times some page faults, and reckons all else in proportion. Throws as WriteTracker does.
  TrackingCosts();

  Duration fault() const { return fault_; }
  // Splitting the mapping of a huge page, which the first tracked write to it does.
  Duration split() const;
  // Lifting the protection of this many pages, which were allocated as huge ones or not.
  Duration lift(size_t pages, bool huge) const;

 private:
  Duration fault_;
};

}  // namespace tickrec::world
