#pragma once

#include "sdk/shared_memory/shared.hpp"

namespace tickrec::room {

// While this lives, a fatal signal leaves its number and a backtrace in shared memory, for the
// uplink to put in a mark. The signal then goes on to whatever would have had it. A step that calls
// exit() leaves a backtrace too. Any other exit(), and a signal that asks the server to stop, count
// as a clean end, unless a step is stuck. One to a process.
class CrashReport {
 public:
  // The uplink learns of the process's death when `lifeline` closes, so no forked child keeps that.
  CrashReport(shared_memory::Shared& shared, int lifeline);
  CrashReport(const CrashReport&) = delete;
  CrashReport& operator=(const CrashReport&) = delete;
  ~CrashReport();

  // A fault from which the server's own handler has recovered is no crash, and a step that has
  // ended is not hung. The server may also have taken the backtrace's signal for itself by now.
  void between_steps() const;
  // How a session ends that is finished now. That may be in the middle of a step or of a crash, by
  // a destructor that exit() runs or by a crash reporter.
  shared_memory::RoomState::Phase ending() const;
};

}  // namespace tickrec::room
