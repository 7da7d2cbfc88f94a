#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

namespace tickrec::graft {

// A set of addresses.
class Ranges {
 public:
  void add(uint64_t address, uint64_t size) {
    uint64_t end = address + size;
    for (auto next = starts_.lower_bound(address); next != starts_.end() && next->second <= end;) {
      address = std::min(address, next->second);
      end = std::max(end, next->first);
      next = starts_.erase(next);
    }
    starts_.emplace(end, address);
  }

  bool overlaps(uint64_t address, uint64_t size = 1) const {
    const auto next = starts_.upper_bound(address);
    return next != starts_.end() && next->second < address + size;
  }

 private:
  std::map<uint64_t, uint64_t> starts_;  // By their ends.
};

}  // namespace tickrec::graft
