#include "sdk/capture/bounded_tracker.hpp"

namespace tickrec::capture {
namespace {

using namespace std::chrono_literals;

// More than a busy room has without faults while the protecting thread is late.
constexpr uint64_t kStepsToGoCold = 6;

// A step that splits a huge page waits for other processors. So few save an escape too little time
// to be worth that, and are split before the first step.
constexpr size_t kFewHugePages = 4;

}  // namespace

BoundedTracker::BoundedTracker(const Memory& memory, Duration allowance, const TrackingCosts& costs)
    : tracker_(memory.bytes()),
      budget_(costs, allowance, memory.pages(), std::bind_front(&PageMap::is_huge, &tracker_)),
      tracked_pages_(reach()),
      protector_(reach(), std::bind_front(&BoundedTracker::protect, this)),
      whole_pages_(reach() / kHugePagePages) {
  if (whole_pages_ <= kFewHugePages) {
    while (whole_pages_ > 0) split_a_huge_page();
  }
  while (budget_.reserve(reach(), whole_pages_) > allowance) split_a_huge_page();
  tracker_.protect(0, reach());
}

// Any change to part of a huge page splits its mapping, and lifting can hide no write.
void BoundedTracker::split_a_huge_page() {
  const size_t first = --whole_pages_ * kHugePagePages;
  tracker_.lift(first, first + 1);
}

// An escape does not wait for the protecting thread, so that thread undoes what it was too late
// for. No range lies partly in what is tracked, since none crosses into another huge page.
void BoundedTracker::protect(size_t first, size_t end) {
  if (end <= tracked_pages_) tracker_.protect(first, end);
  if (end > tracked_pages_) tracker_.lift(first, end);
}

void BoundedTracker::stand_by() {
  tracker_.lift(0, tracked_pages_.exchange(0));
  faults_.rest();
}

void BoundedTracker::begin_step(Duration allowance) {
  protector_.begin_step();
  allowance_ = allowance - (quiet_steps_ >= kStepsToGoCold ? budget_.cold_walks(whole_pages_) : 0s);
  cost_with_escape_ = 0s;
  if (tracked_pages_ > 0) faults_.begin_step(ring_);
}

Duration BoundedTracker::end_step() {
  if (!faults_.end_step()) return cost_with_escape_;
  const size_t faults = faults_.so_far();
  quiet_steps_ = faults < kQuietStepFaults ? quiet_steps_ + 1 : 0;
  return budget_.cost_of(faults);
}

void BoundedTracker::on_alarm() {
  const size_t faults = faults_.so_far();
  if (budget_.allows(faults, tracked_pages_, whole_pages_, allowance_)) return;

  faults_.end_step();
  const Duration start = thread_cpu_time();
  tracker_.lift(0, tracked_pages_.exchange(0));
  cost_with_escape_ = budget_.cost_of(faults) + (thread_cpu_time() - start);
  ++escapes_;
}

void BoundedTracker::collect(PageHashes& hashes, Deadline deadline) {
  resumption_.note_step(std::exchange(escapes_collected_, escapes_) != escapes_);
  const size_t were_tracked = tracked_pages_;
  // The hashes are still those of the step before this one.
  if (were_tracked < reach()) {
    const Writes writes = last_writes(hashes, block_count(reach()));
    tracked_pages_ = resumption_.choose_pages(writes, were_tracked, whole_pages_);
    if (tracked_pages_ > were_tracked && writes.faults >= kQuietStepFaults) quiet_steps_ = 0;
  }

  for (const PageMap::Run& run : tracker_.written(PageMap::Then::kLeaveOpen, 0, were_tracked)) {
    hashes.mark_stale(run.first, run.end);
  }
  hashes.mark_stale(were_tracked, reach());
  if (resumption_.wants_split_pages() && whole_pages_ > 0 && !deadline.passed())
    split_a_huge_page();
  if (tracked_pages_ > 0) protector_.end_step(hashes, tracked_pages_, deadline);
}

}  // namespace tickrec::capture
