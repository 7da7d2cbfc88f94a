#pragma once

#include <atomic>
#include <optional>

#include "sdk/capture/fault_alarm.hpp"
#include "sdk/capture/threads.hpp"

namespace tickrec::capture {

// Counts the page faults of a step, on whichever thread runs it, and interrupts it after every
// FaultAlarm::kPeriod of them. One to a process.
class StepFaults {
 public:
  using Ring = std::function<void()>;

  // Throws as FaultAlarm does.
  StepFaults() { follow_thread(); }

  // `ring` runs in a signal handler, until end_step().
  void begin_step(const Ring& ring) {
    if (thread_ != thread_number()) follow_thread();
    alarm_->set_counting(true);
    before_ = FaultAlarm::faults();
    ring_ = &ring;
  }
  // Returns whether a step was under way. Both are safe in a signal handler.
  bool end_step() { return ring_.exchange(nullptr) != nullptr; }
  size_t so_far() const { return FaultAlarm::faults() - before_; }
  // Spares steps the alarm until begin_step() is next called.
  void rest() { alarm_->set_counting(false); }

 private:
  void follow_thread() {
    alarm_.emplace([this] {
      if (const Ring* const ring = ring_) (*ring)();
    });
    thread_ = thread_number();
  }

  std::atomic<const Ring*> ring_ = nullptr;
  std::atomic<int64_t> before_ = 0;
  uint64_t thread_ = 0;
  std::optional<FaultAlarm> alarm_;
};

}  // namespace tickrec::capture
