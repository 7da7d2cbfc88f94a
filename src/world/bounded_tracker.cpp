#include "world/bounded_tracker.hpp"

#include <sys/utsname.h>

#include <algorithm>
#include <cstdio>

namespace tickrec::world {
namespace {

using namespace std::chrono_literals;

// Costs are measured with warm caches, and a step meets cold ones.
constexpr int kColdFactor = 2;
constexpr Duration kLeastFaultCost = 2200ns;
constexpr Duration kAlarmCost = 15us;

// Tracking resumes when a step would cause no more faults than this.
constexpr size_t kLightStepFaults = 160;
// A game that rewrites pages with the bytes they had looks light to a scan, but is not.
constexpr uint32_t kHastyResumeSteps = 4;
constexpr uint32_t kMostStepsOpen = 256;

// Before 6.12.11, moving a tracked view leaves stale protection behind.
std::span<char> trackable_part(const Memory& memory, size_t size) {
  utsname system{};
  std::array<int, 3> version{};
  uname(&system);
  std::sscanf(system.release, "%d.%d.%d", version.data(), &version[1], &version[2]);
  if (version < std::array{6, 12, 11}) {
    fail(Cause::kSystem, "Linux {} is too old; use 6.12.11 or later", system.release);
  }
  return memory.bytes().first(size);
}

}  // namespace

BoundedTracker::BoundedTracker(const Memory& memory, size_t size)
    : tracker_(trackable_part(memory, size)),
      views_(memory, size),
      protector_(pages(), [this](size_t first, size_t end) { tracker_.protect(first, end); }),
      alarm_(std::in_place, [this] { on_alarm(); }),
      alarm_thread_(std::this_thread::get_id()) {
  measure_costs();
}

BoundedTracker::~BoundedTracker() {
  if (!is_open_) open();
}

void BoundedTracker::measure_costs() {
  const size_t samples = std::min<size_t>(pages(), FaultAlarm::kPeriod);
  if (!is_open_) open();
  Duration fault = 1s;
  Duration swap = 1s;
  for (int round = 0; round < 3; ++round) {
    track();
    tracker_.protect(0, pages());
    const Duration start = thread_cpu_time();
    for (size_t sample = 0; sample < samples; ++sample) {
      volatile char& byte = views_.bytes()[sample * pages() / samples * kPageBytes];
      byte = +byte;
    }
    const Duration written = thread_cpu_time();
    open();
    fault = std::min<Duration>(fault, (written - start) / samples);
    swap = std::min(swap, thread_cpu_time() - written);
  }
  fault_cost_ = std::min(fault_cost_, std::max(kLeastFaultCost, fault * kColdFactor));
  swap_cost_ = std::min<Duration>(swap_cost_, swap * kColdFactor + 100us);
  track();
  tracker_.protect(0, pages());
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
  return spent_in_alarms_.load() + fault_cost_ * (FaultAlarm::faults() - faults_before_);
}

void BoundedTracker::on_alarm() {
  if (!stepping_) return;
  spent_in_alarms_ = spent_in_alarms_.load() + kAlarmCost;
  // The alarm counts on from step to step, so it also rings in steps that have barely written.
  // Waiting for its next ring then risks half a period of faults more than was planned.
  if (FaultAlarm::faults() - faults_before_ < FaultAlarm::kPeriod / 2) return;
  const Duration cost = cost_so_far();
  if (cost + least_allowance() <= allowance_.load()) return;

  stepping_ = false;
  const Duration start = thread_cpu_time();
  open();
  spent_in_alarms_ = cost + (thread_cpu_time() - start);
  ++escapes_;
}

void BoundedTracker::collect(PageHashes& hashes, Deadline deadline) {
  ++steps_in_view_;
  if (std::exchange(escapes_collected_, escapes_) != escapes_) {
    const bool hasty = steps_in_view_ <= kHastyResumeSteps;
    steps_to_stay_open_ = hasty ? std::min(2 * steps_to_stay_open_, kMostStepsOpen) : 1;
    steps_in_view_ = 0;
  }
  if (!is_open_) {
    for (const WriteTracker::Run& run : tracker_.written(WriteTracker::Then::kLeaveOpen)) {
      hashes.mark_stale(run.first, run.end);
    }
  } else {
    const bool resume = should_resume(hashes) && deadline.left() > swap_cost_;
    hashes.mark_stale(0, pages());
    if (!resume) return;
    track();
    steps_in_view_ = 0;
  }
  protector_.end_step(hashes, deadline);
}

// A scan that was short of idle time is taken as a sample. A light room then needs tracking most of
// all, since only under tracking can a scan go on where it stopped.
bool BoundedTracker::should_resume(const PageHashes& hashes) const {
  if (steps_in_view_ < steps_to_stay_open_) return false;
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

void BoundedTracker::open() {
  views_.swap_in_open();
  is_open_ = true;
}

void BoundedTracker::track() {
  views_.swap_in_tracked();
  tracker_.attach();
  is_open_ = false;
}

}  // namespace tickrec::world
