#include "recorder/store/coverage.hpp"

namespace tickrec::recorder {

using format::Piece;

void Coverage::add(Piece::Kind kind, StepRange steps) {
  if (kind == Piece::BUILD && !format::has_first_answers(kind, steps)) build_ = true;
  if (kind == Piece::LOG) log_.add(steps);
  const bool is_base = kind == Piece::BASE || kind == Piece::RECIPE;
  if (is_base || kind == Piece::SHORTCUT) checkpoints_.insert(steps.first);
  if (is_base) bases_.insert(steps.first);
}

void Coverage::add(const Coverage& other) {
  build_ = build_ || other.build_;
  log_.add(other.log_);
  checkpoints_.insert(other.checkpoints_.begin(), other.checkpoints_.end());
  bases_.insert(other.bases_.begin(), other.bases_.end());
}

void Coverage::remove_checkpoint(Step step) {
  checkpoints_.erase(step);
  bases_.erase(step);
}

StepSet Coverage::restorable() const {
  StepSet ranges;
  if (!build_) return ranges;
  for (const auto& [first, last] : log_.ranges()) {
    const auto start = checkpoints_.lower_bound(first);
    if (start != checkpoints_.end() && *start <= last) ranges.add({*start, last});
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

}  // namespace tickrec::recorder
