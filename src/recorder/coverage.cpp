#include "recorder/coverage.hpp"

#include <algorithm>

namespace tickrec::recorder {

using format::Piece;

void Coverage::add(Piece::Kind kind, StepRange steps) {
  if (kind == Piece::BUILD) build_ = true;
  if (kind == Piece::LOG) add_log(steps);
  if (kind == Piece::BASE || kind == Piece::SHORTCUT) checkpoints_.insert(steps.first);
  if (kind == Piece::BASE) bases_.insert(steps.first);
}

void Coverage::add(const Coverage& other) {
  build_ = build_ || other.build_;
  for (const auto& [first, last] : other.log_) add_log({first, last});
  checkpoints_.insert(other.checkpoints_.begin(), other.checkpoints_.end());
  bases_.insert(other.bases_.begin(), other.bases_.end());
}

std::vector<StepRange> Coverage::restorable() const {
  std::vector<StepRange> ranges;
  if (!build_) return ranges;
  for (const auto& [first, last] : log_) {
    const auto start = checkpoints_.lower_bound(first);
    if (start != checkpoints_.end() && *start <= last) ranges.push_back({*start, last});
  }
  return ranges;
}

Step Coverage::start_for(Step step) const {
  for (const std::set<Step>* starts : {&bases_, &checkpoints_}) {
    const auto later = starts->upper_bound(step);
    if (later != starts->begin()) return *std::prev(later);
  }
  return step;
}

void Coverage::add_log(StepRange steps) {
  auto run = log_.upper_bound(steps.first);
  if (run != log_.begin() && std::prev(run)->second + 1 >= steps.first) --run;
  while (run != log_.end() && run->first <= steps.last + 1) {
    steps = {std::min(steps.first, run->first), std::max(steps.last, run->second)};
    run = log_.erase(run);
  }
  log_.emplace(steps.first, steps.last);
}

}  // namespace tickrec::recorder
