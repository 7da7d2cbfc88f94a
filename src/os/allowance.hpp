#pragma once

#include <algorithm>

#include "os/loop.hpp"

namespace tickrec::os {

// A token bucket that can be overdrawn: spend first, then wait until ready_at().
class Allowance {
 public:
  Allowance(double per_second, double burst) : per_second_(per_second), burst_(cost(burst)) {}

  void spend(Time now, double amount) { full_at_ = std::max(full_at_, now) + cost(amount); }
  Time ready_at() const { return full_at_ - burst_; }
  bool is_full(Time now) const { return full_at_ <= now; }

 private:
  Duration cost(double amount) const {
    return duration_cast<Duration>(std::chrono::duration<double>(amount / per_second_));
  }

  double per_second_;
  Duration burst_;
  Time full_at_;
};

}  // namespace tickrec::os
