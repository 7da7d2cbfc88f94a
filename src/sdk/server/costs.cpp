#include "sdk/server/costs.hpp"

#include <algorithm>
#include <cmath>

namespace tickrec::server {

void Durations::add(std::chrono::nanoseconds time) {
  const uint64_t us = std::max<int64_t>(time / std::chrono::microseconds(1), 1);
  const auto bucket = static_cast<size_t>(std::ceil(kBucketsToDouble * std::log2(us)));
  ++counts_[std::min(bucket, counts_.size() - 1)];
  ++count_;
  longest_us_ = std::max(longest_us_, us);
  total_ += time;
}

uint64_t Durations::percentile_us(uint64_t percent) const {
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket + 1 < counts_.size(); ++bucket) {
    seen += counts_[bucket];
    if (100 * seen < percent * count_) continue;
    const double end_us = std::exp2(static_cast<double>(bucket) / kBucketsToDouble);
    return std::min(static_cast<uint64_t>(end_us), longest_us_);
  }
  return longest_us_;
}

}  // namespace tickrec::server
