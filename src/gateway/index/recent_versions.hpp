#pragma once

#include <map>

#include "gateway/index/timing.hpp"

namespace tickrec::gateway {

// Versions of the ledger by this machine's steady time, for as long as a request may be held up.
class RecentVersions {
 public:
  void add(os::Time time, uint64_t version) {
    if (!versions_.empty() && versions_.rbegin()->second == version) return;
    versions_[time] = version;
    const auto recent = versions_.lower_bound(time - kRequestTime);
    if (recent != versions_.begin()) versions_.erase(versions_.begin(), std::prev(recent));
  }
  // 0 if there is none.
  uint64_t last_by(os::Time time) const {
    const auto later = versions_.upper_bound(time);
    return later == versions_.begin() ? 0 : std::prev(later)->second;
  }
  // UINT64_MAX if there is none.
  uint64_t least_after(os::Time time) const {
    uint64_t least = UINT64_MAX;
    for (auto later = versions_.upper_bound(time); later != versions_.end(); ++later)
      least = std::min(least, later->second);
    return least;
  }

 private:
  std::map<os::Time, uint64_t> versions_;
};

}  // namespace tickrec::gateway
