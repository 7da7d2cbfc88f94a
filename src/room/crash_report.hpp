#pragma once

#include "link/shared.hpp"

namespace tickrec::room {

// While this lives, a fatal signal leaves its number and a backtrace in shared memory, for the
// uplink to put in a mark. The signal then goes on to whatever would have had it. A call to exit()
// counts as a clean end. One to a process.
class CrashReport {
 public:
  explicit CrashReport(link::Shared& shared);
  CrashReport(const CrashReport&) = delete;
  CrashReport& operator=(const CrashReport&) = delete;
  ~CrashReport();
};

}  // namespace tickrec::room
