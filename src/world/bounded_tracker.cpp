#include "world/bounded_tracker.hpp"

#include <algorithm>

namespace tickrec::world {
namespace {

using namespace std::chrono_literals;

// A game that rewrites pages with the bytes they had looks light to a scan, but is not.
constexpr uint32_t kHastyResumeSteps = 4;
constexpr uint32_t kMostStepsToWait = 256;
// More than a busy room has without faults while the protecting thread is late.
constexpr uint64_t kStepsToGoCold = 6;

// A step that splits a huge page waits for other processors. So few save an escape too little time
// to be worth that, and are split before the first step.
constexpr size_t kFewHugePages = 4;

// What the last step that was hashed wrote in these blocks. A scan that was short of idle time is
// taken as a sample. A light room then needs tracking most of all, since only under tracking can a
// scan go on where it stopped.
Writes last_writes(const PageHashes& hashes, size_t blocks) {
  size_t scanned = 0;
  size_t written = 0;
  size_t faults = 0;
  size_t faults_in_first_half = 0;
  for (size_t block = 0; block < blocks; ++block) {
    if (hashes.stale(block) != 0) continue;
    ++scanned;
    if (hashes.changed(block) == 0 || stays_open(~PageSet{0}, hashes.hot(block))) continue;
    ++written;
    faults += std::popcount(hashes.changed(block));
    if (block < blocks / 2) faults_in_first_half = faults;
  }
  if (scanned == 0) return {};
  return {.faults = faults * blocks / scanned,
          .are_scattered = 2 * written > scanned && 5 * faults_in_first_half < 3 * faults};
}

}  // namespace

BoundedTracker::BoundedTracker(const Memory& memory, Duration allowance, const TrackingCosts& costs)
    : tracker_(memory.bytes()),
      budget_(costs, allowance, memory.pages(), std::bind_front(&PageMap::is_huge, &tracker_)),
      tracked_pages_(reach()),
      protector_(reach(), std::bind_front(&BoundedTracker::protect, this)),
      alarm_(std::in_place, [this] { on_alarm(); }),
      alarm_thread_(std::this_thread::get_id()),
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

void BoundedTracker::begin_step(Duration allowance) {
  if (alarm_thread_ != std::this_thread::get_id()) {
    alarm_.emplace([this] { on_alarm(); });
    alarm_thread_ = std::this_thread::get_id();
  }
  protector_.begin_step();
  allowance_ = allowance - (quiet_steps_ >= kStepsToGoCold ? budget_.cold_walks(whole_pages_) : 0s);
  cost_with_escape_ = 0s;
  faults_before_ = FaultAlarm::faults();
  stepping_ = tracked_pages_ > 0;
}

Duration BoundedTracker::end_step() {
  if (!stepping_.exchange(false)) return cost_with_escape_;
  const size_t faults = faults_so_far();
  quiet_steps_ = faults < kQuietStepFaults ? quiet_steps_ + 1 : 0;
  return budget_.cost_of(faults);
}

void BoundedTracker::on_alarm() {
  if (!stepping_) return;
  const size_t faults = faults_so_far();
  if (budget_.allows(faults, tracked_pages_, whole_pages_, allowance_)) return;

  stepping_ = false;
  const Duration start = thread_cpu_time();
  tracker_.lift(0, tracked_pages_.exchange(0));
  cost_with_escape_ = budget_.cost_of(faults) + (thread_cpu_time() - start);
  ++escapes_;
}

void BoundedTracker::collect(PageHashes& hashes, Deadline deadline) {
  ++steps_as_it_is_;
  if (std::exchange(escapes_collected_, escapes_) != escapes_) note_an_escape();
  const size_t were_tracked = tracked_pages_;
  // The hashes are still those of the step before this one.
  if (were_tracked < reach()) tracked_pages_ = choose_pages(hashes);

  for (const PageMap::Run& run : tracker_.written(PageMap::Then::kLeaveOpen, 0, were_tracked)) {
    hashes.mark_stale(run.first, run.end);
  }
  hashes.mark_stale(were_tracked, reach());
  if (wants_split_pages_ && whole_pages_ > 0 && !deadline.passed()) split_a_huge_page();
  if (tracked_pages_ > 0) protector_.end_step(hashes, tracked_pages_, deadline);
}

void BoundedTracker::note_an_escape() {
  const bool was_hasty = steps_as_it_is_ <= kHastyResumeSteps;
  steps_to_wait_ = was_hasty ? std::min(2 * steps_to_wait_, kMostStepsToWait) : 1;
  steps_as_it_is_ = 0;
}

// Only an escape narrows what is tracked. A part widens only to the whole reach, or it would creep
// up to what the lightest steps can afford.
size_t BoundedTracker::choose_pages(const PageHashes& hashes) {
  const Writes writes = last_writes(hashes, block_count(reach()));
  const size_t pages = budget_.worth_tracking(writes);
  if (tracked_pages_ > 0 && pages < reach()) return tracked_pages_;

  // While huge pages are in the way, tracking more would only bring the next escape.
  const bool must_split = budget_.worth_tracking(writes, whole_pages_) < pages;
  if (must_split) wants_split_pages_ = true;
  if (pages == 0 || must_split || steps_as_it_is_ < steps_to_wait_) return tracked_pages_;
  steps_as_it_is_ = 0;
  if (writes.faults >= kQuietStepFaults) quiet_steps_ = 0;
  return pages;
}

}  // namespace tickrec::world
