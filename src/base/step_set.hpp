#pragma once

#include <algorithm>
#include <vector>

#include "base/step.hpp"

namespace tickrec {

// Steps as ranges that are in order and neither overlap nor touch.
class StepSet {
 public:
  void add(StepRange range) {
    const auto first = std::ranges::partition_point(
        ranges_, [&](StepRange other) { return range.first - other.last > 1; });
    auto end = first;
    for (; end != ranges_.end() && end->first - range.last <= 1; ++end)
      range = range.spanning(*end);
    ranges_.insert(ranges_.erase(first, end), range);
  }
  void add(const StepSet& other) {
    for (const StepRange range : other.ranges_) add(range);
  }

  StepSet without(const StepSet& other) const {
    StepSet rest;
    for (StepRange range : ranges_) {
      bool consumed = false;
      for (const StepRange cut : other.ranges_) {
        if (consumed || !cut.overlaps(range)) continue;
        if (range.first < cut.first) rest.ranges_.push_back({range.first, cut.first - 1});
        consumed = cut.last >= range.last;
        range.first = cut.last + 1;
      }
      if (!consumed) rest.ranges_.push_back(range);
    }
    return rest;
  }
  StepSet within(const StepSet& other) const { return without(without(other)); }
  bool covers(StepRange range) const {
    return std::ranges::any_of(ranges_, [&](StepRange whole) {
      return whole.contains(range.first) && whole.contains(range.last);
    });
  }

  const std::vector<StepRange>& ranges() const { return ranges_; }
  bool empty() const { return ranges_.empty(); }
  // Step 0 if it is empty.
  Step last() const { return empty() ? Step() : ranges_.back().last; }

 private:
  std::vector<StepRange> ranges_;
};

// The steps that at least `count` of the sets have. `count` is not 0.
template <typename Sets>
StepSet steps_in_at_least(size_t count, const Sets& sets) {
  std::vector<StepSet> in_more_than(count);
  for (const StepSet& set : sets) {
    for (size_t i = count - 1; i > 0; --i) in_more_than[i].add(in_more_than[i - 1].within(set));
    in_more_than[0].add(set);
  }
  return in_more_than.back();
}

}  // namespace tickrec
