#pragma once

#include <functional>

#include "base/fd.hpp"
#include "sdk/capture/alarm_signal.hpp"

namespace tickrec::capture {

// Interrupts the thread that made it after every kPeriod of its page faults. The signal follows a
// fault in user code, so it never interrupts a system call. One to a process.
class FaultAlarm {
 public:
  static constexpr int kPeriod = 64;

  // `ring` runs in a signal handler. Throws kSystem, with the remedy, where this is not allowed.
  explicit FaultAlarm(std::function<void()> ring);

  // Each fault costs more while it counts, which it does at first.
  void set_counting(bool is_counting);

  // This thread's page faults so far. Safe in a signal handler.
  static int64_t faults();

 private:
  AlarmListener listener_;
  Fd counter_;
  bool is_counting_ = true;
};

}  // namespace tickrec::capture
