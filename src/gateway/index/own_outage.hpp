#pragma once

#include "gateway/index/fleet.hpp"

namespace tickrec::gateway {

// Says when the recorders that a gateway misses may be its own fault: it was paused, overloaded or
// cut off. Copies made on that view would be needless, and would overload it further (rule 18).
class OwnOutage {
 public:
  explicit OwnOutage(const os::Loop& clock) : clock_(clock), reviewed_(clock.now()) {}

  // Call it at least once a second.
  void review(const Fleet& fleet, bool behind);
  bool is_over() const { return clock_.now() >= until_ && !has_stalled(); }

 private:
  bool has_stalled() const;

  const os::Loop& clock_;
  os::Time reviewed_;
  os::Time until_;
  bool lost_contact_ = false;
  size_t most_up_ = 0;  // Since it did.
};

}  // namespace tickrec::gateway
