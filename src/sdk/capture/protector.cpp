#include "sdk/capture/protector.hpp"

#include <algorithm>

namespace tickrec::capture {
namespace {

// Hashing fewer pages than this once more costs less than waking a thread to protect them.
constexpr size_t kPagesWorthProtecting = 16;
// After this many steps that the thread could not keep up with, the tick thread does its work.
constexpr int kMostStepsOverdue = 3;

// A call passes over this few blocks rather than being split.
constexpr size_t kBlocksWorthSkipping = 4;

}  // namespace

// Hashing an open page costs a third of a fault.
bool stays_open(PageSet open, PageSet hot) {
  return hot != 0 && 3 * std::popcount(hot) >= std::popcount(open);
}

Protector::Protector(size_t most_pages, Protect protect)
    : protect_(std::move(protect)),
      // At their full size, so that no step is the first to touch their memory.
      own_plan_(block_count(most_pages)),
      asked_plan_(own_plan_),
      errand_("tickrec-protect", [this] { work(); }) {}

// The thread names a range and then reads the flag, and this does the reverse. So it either sees
// the flag, or works on the range that is read here and on no later one.
void Protector::begin_step() {
  called_off_ = true;
  Phase phase = Phase::kAsked;
  phase_.compare_exchange_strong(phase, Phase::kIdle);
  doubtful_ = phase == Phase::kWorking ? asked_plan_[under_way_] : Range{};
}

void Protector::end_step(PageHashes& hashes, size_t pages, Deadline deadline) {
  // A page that is left open is simply listed as written after the next step too.
  const bool is_due = make_plan(hashes, pages) >= kPagesWorthProtecting;
  mark_doubtful(hashes);
  if (is_due) carry_out_plan(deadline);
}

void Protector::mark_doubtful(PageHashes& hashes) const {
  hashes.mark_stale(doubtful_.first, doubtful_.end);
}

std::vector<Protector::Range>& Protector::new_plan() {
  own_plan_.clear();
  return own_plan_;
}

void Protector::carry_out_plan(Deadline deadline) {
  if (own_plan_.empty()) return;
  if (++steps_overdue_ > kMostStepsOverdue) {
    for (const Range& range : own_plan_) {
      if (deadline.passed()) return;
      protect_(range.first, range.end);
    }
    steps_overdue_ = 0;
  } else if (phase_ == Phase::kIdle) {
    asked_plan_.swap(own_plan_);
    under_way_ = 0;
    called_off_ = false;
    phase_ = Phase::kAsked;
    errand_.ask();
  }
}

// No range crosses into another huge page. That keeps calls short, and an open huge page whole.
size_t Protector::make_plan(const PageHashes& hashes, size_t pages) {
  own_plan_.clear();
  size_t open_pages = 0;
  bool may_extend = false;
  for (size_t block = 0; block < block_count(pages); ++block) {
    const PageSet open = hashes.stale(block);
    if (open == 0) continue;
    if (stays_open(open, hashes.hot(block))) {
      may_extend = false;
      continue;
    }
    open_pages += std::popcount(open);
    const Range range{block * kBlockPages, std::min(pages, (block + 1) * kBlockPages)};
    if (may_extend && range.first < own_plan_.back().end + kBlocksWorthSkipping * kBlockPages &&
        range.first / kHugePagePages == own_plan_.back().first / kHugePagePages) {
      own_plan_.back().end = range.end;
    } else {
      own_plan_.push_back(range);
    }
    may_extend = true;
  }
  return open_pages;
}

void Protector::work() {
  Phase asked = Phase::kAsked;
  if (!phase_.compare_exchange_strong(asked, Phase::kWorking)) return;
  size_t index = 0;
  for (; index < asked_plan_.size(); ++index) {
    under_way_ = index;
    if (called_off_) break;
    protect_(asked_plan_[index].first, asked_plan_[index].end);
  }
  if (index == asked_plan_.size()) steps_overdue_ = 0;
  phase_ = Phase::kIdle;
}

}  // namespace tickrec::capture
