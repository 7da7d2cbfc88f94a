#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "os/loop.hpp"

namespace tickrec::protocol {

// Holds each caller to a rate, after a burst. It remembers only callers who were active lately.
class RateLimit {
 public:
  RateLimit(const os::Loop& clock, double per_second, double burst)
      : clock_(clock),
        interval_(std::chrono::duration_cast<os::Duration>(
            std::chrono::duration<double>(1 / per_second))),
        credit_(std::chrono::duration_cast<os::Duration>(burst * interval_)) {}

  // A request that is not admitted costs nothing.
  bool admit(const std::string& caller, unsigned cost = 1) {
    const os::Time now = clock_.now();
    if (now >= next_sweep_) {
      std::erase_if(paid_until_, [&](const auto& entry) { return entry.second <= now; });
      next_sweep_ = now + credit_;
    }
    os::Time& paid_until = paid_until_[caller];
    const os::Time after = std::max(paid_until, now) + cost * interval_;
    if (after - now > credit_) return false;
    paid_until = after;
    return true;
  }

 private:
  const os::Loop& clock_;
  os::Duration interval_;
  os::Duration credit_;
  std::map<std::string, os::Time> paid_until_;
  os::Time next_sweep_;
};

}  // namespace tickrec::protocol
