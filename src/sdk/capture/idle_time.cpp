#include "sdk/capture/idle_time.hpp"

#include <algorithm>
#include <cmath>
#include <fstream>
#include <utility>

namespace tickrec::capture {
namespace {

// A core is full after nine short steps in a row, or if over one in five stays short. A stall, and
// the steps that catch up after it, are fewer.
constexpr uint32_t kDebtOfShortStep = 4;
constexpr uint32_t kMostDebt = 32;
// Or at the second within a few steps that was so short that it may have cost the bound.
constexpr uint32_t kDebtOfDearStep = 20;
constexpr Duration kDearHurry = std::chrono::microseconds(1000);
// Before the next try, in steps. It doubles after each that was over within kFirstWait.
constexpr uint32_t kFirstWait = 64;
constexpr uint32_t kLongestWait = 1024;

// One busy neighbour makes a thread wait as long as it runs, which still leaves time for a scan.
constexpr double kMostWaitsAtStart = 1.25;

constexpr uint64_t kStepsPerUse = 16;
// The rest is for the uplink and for uneven steps, since a group that reaches its quota is stopped.
constexpr double kMostOfQuota = 2.0 / 3;

}  // namespace

IdleTime::IdleTime(Pace pace) : pace_(pace) {
  if (pace.waits_at_start > kMostWaitsAtStart) note_full();
}

void IdleTime::note_step(bool was_short, Duration hurried) {
  ++steps_;
  patience_ = std::min(patience_ - hurried + pace_.period / 2, kMostPatience);
  debt_ = was_short ? debt_ + (hurried < kDearHurry ? kDebtOfShortStep : kDebtOfDearStep)
                    : debt_ - std::min(debt_, 1U);
  steps_since_wait_ = is_there() ? steps_since_wait_ + 1 : 0;
  steps_to_wait_ -= std::min(steps_to_wait_, 1U);
  if (debt_ > kMostDebt) note_full();
}

void IdleTime::note_full() {
  if (is_there()) {
    const bool was_vain = steps_since_wait_ < kFirstWait;
    wait_ = was_vain ? std::clamp(2 * wait_, kFirstWait, kLongestWait) : kFirstWait;
  }
  steps_to_wait_ = wait_;
  debt_ = 0;
}

bool IdleTime::wants_use() const {
  return std::isfinite(pace_.quota_cores) && steps_ % kStepsPerUse == 1;
}

void IdleTime::note_use(Duration used, Clock::time_point now) {
  const bool is_first = used_by_ == Clock::time_point();
  const Duration allowed = now - std::exchange(used_by_, now);
  const Duration spent = used - std::exchange(used_, used);
  if (!is_first && spent > kMostOfQuota * pace_.quota_cores * allowed) note_full();
}

double waits_of_thread() {
  double ran_ns = 0;
  double waited_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> ran_ns >> waited_ns;
  return ran_ns > 0 ? waited_ns / ran_ns : 0;
}

}  // namespace tickrec::capture
