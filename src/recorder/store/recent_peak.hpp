#pragma once

#include <algorithm>
#include <deque>

#include "os/loop.hpp"

namespace tickrec::recorder {

// The largest number that has been noted within some time.
class RecentPeak {
 public:
  RecentPeak(const os::Loop& clock, os::Duration memory) : clock_(clock), memory_(memory) {}

  void note(uint64_t number) {
    while (!peaks_.empty() && peaks_.back().number <= number) peaks_.pop_back();
    while (!peaks_.empty() && peaks_.front().until <= clock_.now()) peaks_.pop_front();
    peaks_.push_back({number, clock_.now() + memory_});
  }
  // 0 if there is none.
  uint64_t get() const {
    const auto peak = std::ranges::upper_bound(peaks_, clock_.now(), {}, &Peak::until);
    return peak == peaks_.end() ? 0 : peak->number;
  }

 private:
  struct Peak {
    uint64_t number;
    os::Time until;
  };

  const os::Loop& clock_;
  const os::Duration memory_;
  std::deque<Peak> peaks_;  // Each is later and smaller than the one before.
};

}  // namespace tickrec::recorder
