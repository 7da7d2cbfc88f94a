#include "world/bounded_tracker.hpp"

#include <algorithm>

namespace tickrec::world {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAlarmCost = 15us;

// Tracking resumes when a step would cause no more faults than this.
constexpr size_t kLightStepFaults = 160;
// A game that rewrites pages with the bytes they had looks light to a scan, but is not.
constexpr uint32_t kHastyResumeSteps = 4;
constexpr uint32_t kMostStepsOpen = 256;

}  // namespace

BoundedTracker::BoundedTracker(const Memory& memory, Duration allowance)
    : tracker_(memory.bytes()),
      reach_(reach_within(memory.pages(), allowance)),
      protector_(pages(), std::bind_front(&BoundedTracker::protect, this)),
      alarm_(std::in_place, [this] { on_alarm(); }),
      alarm_thread_(std::this_thread::get_id()),
      whole_pages_(pages() / kHugePagePages) {
  while (reserve(reach_.escape_cost, whole_pages_) > allowance) split_a_huge_page();
  tracker_.protect(0, pages());
}

// Part of a world is worth less risk than all of it, so it gets no more than can stay whole.
BoundedTracker::Reach BoundedTracker::reach_within(size_t world_pages, Duration allowance) const {
  Reach all;
  Reach reach;
  while (all.pages < world_pages && reserve(all.escape_cost, 0) <= allowance) {
    const size_t more = std::min(kHugePagePages, world_pages - all.pages);
    all = {all.pages + more, all.escape_cost + costs_.lift(more, tracker_.is_huge(all.pages))};
    if (reserve(all.escape_cost, all.pages / kHugePagePages) <= allowance) reach = all;
  }
  if (reserve(all.escape_cost, 0) <= allowance) return all;
  if (reach.pages == 0) {
    fail(Cause::kSystem,
         "page faults are too slow here to fit in a step; use hardware virtualisation, or none");
  }
  return reach;
}

Duration BoundedTracker::reserve(Duration escape_cost, size_t whole_pages) const {
  return costs_.fault() * FaultAlarm::kPeriod + kAlarmCost + costs_.split() * whole_pages +
         escape_cost;
}

// Any change to part of a huge page splits its mapping, and lifting can hide no write.
void BoundedTracker::split_a_huge_page() {
  const size_t first = --whole_pages_ * kHugePagePages;
  tracker_.lift(first, first + 1);
}

// An escape does not wait for the protecting thread, so that thread undoes what it was too late
// for.
void BoundedTracker::protect(size_t first, size_t end) {
  if (!is_open_) tracker_.protect(first, end);
  if (is_open_) tracker_.lift(first, end);
}

void BoundedTracker::begin_step(Duration allowance) {
  if (alarm_thread_ != std::this_thread::get_id()) {
    alarm_.emplace([this] { on_alarm(); });
    alarm_thread_ = std::this_thread::get_id();
  }
  protector_.begin_step();
  allowance_ = allowance;
  spent_in_alarms_ = 0s;
  faults_before_ = FaultAlarm::faults();
  stepping_ = !is_open_;
}

Duration BoundedTracker::end_step() {
  return stepping_.exchange(false) ? cost_so_far() : spent_in_alarms_.load();
}

Duration BoundedTracker::cost_so_far() const {
  return spent_in_alarms_.load() + costs_.fault() * (FaultAlarm::faults() - faults_before_);
}

void BoundedTracker::on_alarm() {
  if (!stepping_) return;
  spent_in_alarms_ = spent_in_alarms_.load() + kAlarmCost;
  // The alarm counts on from step to step, so it also rings in steps that have barely written.
  // Waiting for its next ring then risks half a period of faults more than was planned.
  if (FaultAlarm::faults() - faults_before_ < FaultAlarm::kPeriod / 2) return;
  const Duration cost = cost_so_far();
  if (cost + reserve(reach_.escape_cost, whole_pages_) <= allowance_.load()) return;

  stepping_ = false;
  const Duration start = thread_cpu_time();
  is_open_ = true;
  tracker_.lift(0, pages());
  spent_in_alarms_ = cost + (thread_cpu_time() - start);
  ++escapes_;
}

void BoundedTracker::collect(PageHashes& hashes, Deadline deadline) {
  ++steps_as_it_is_;
  if (std::exchange(escapes_collected_, escapes_) != escapes_) {
    const bool hasty = steps_as_it_is_ <= kHastyResumeSteps;
    steps_to_stay_open_ = hasty ? std::min(2 * steps_to_stay_open_, kMostStepsOpen) : 1;
    steps_as_it_is_ = 0;
  }
  if (!is_open_) {
    for (const PageMap::Run& run : tracker_.written(PageMap::Then::kLeaveOpen, 0, pages())) {
      hashes.mark_stale(run.first, run.end);
    }
  } else {
    // The hashes are still those of the step before this one.
    if (steps_as_it_is_ == 1 && was_light(hashes)) wants_split_pages_ = true;
    const bool resume = steps_as_it_is_ >= steps_to_stay_open_ && was_light(hashes);
    hashes.mark_stale(0, pages());
    if (resume) {
      is_open_ = false;
      steps_as_it_is_ = 0;
    }
  }
  if (wants_split_pages_ && whole_pages_ > 0 && !deadline.passed()) split_a_huge_page();
  if (!is_open_) protector_.end_step(hashes, deadline);
}

// A scan that was short of idle time is taken as a sample. A light room then needs tracking most of
// all, since only under tracking can a scan go on where it stopped.
bool BoundedTracker::was_light(const PageHashes& hashes) const {
  const size_t blocks = block_count(pages());
  size_t scanned = 0;
  size_t faults = 0;
  for (size_t block = 0; block < blocks; ++block) {
    if (hashes.stale(block) != 0) continue;
    ++scanned;
    if (!stays_open(~PageSet{0}, hashes.hot(block))) faults += std::popcount(hashes.changed(block));
  }
  return faults * blocks <= kLightStepFaults * scanned;
}

}  // namespace tickrec::world
