#pragma once

#include <map>
#include <string>

#include "os/allowance.hpp"

namespace tickrec::protocol {

// Holds each caller to a rate, after a burst. It remembers only callers who were active lately.
class RateLimit {
 public:
  RateLimit(const os::Loop& clock, double per_second, double burst)
      : clock_(clock), fresh_(per_second, burst) {}

  // A request that is not admitted costs nothing.
  bool admit(const std::string& caller, unsigned cost = 1) {
    const os::Time now = clock_.now();
    if (now >= next_sweep_) {
      std::erase_if(callers_,
                    [&](const auto& entry) { return entry.second.ready_at() < now - kMemory; });
      next_sweep_ = now + kMemory;
    }
    os::Allowance& allowance = callers_.try_emplace(caller, fresh_).first->second;
    if (allowance.ready_at() > now) return false;
    allowance.spend(now, cost);
    return true;
  }

  // Whether it would be admitted now.
  bool is_ready(const std::string& caller) const {
    const auto known = callers_.find(caller);
    return known == callers_.end() || known->second.ready_at() <= clock_.now();
  }

 private:
  static constexpr std::chrono::seconds kMemory{30};  // Longer than any burst takes to earn back.

  const os::Loop& clock_;
  const os::Allowance fresh_;
  std::map<std::string, os::Allowance> callers_;
  os::Time next_sweep_;
};

}  // namespace tickrec::protocol
