#include "base/priority.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>

namespace tickrec {

void give_way_to_steps(int niceness) {
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + niceness);
  set_session_niceness(getpriority(PRIO_PROCESS, 0));
}

bool set_session_niceness(int niceness) {
  // A session that it does not lead may be a user's shell, or a room's.
  if (getsid(0) != getpid()) return false;
  return static_cast<bool>(std::ofstream("/proc/self/autogroup") << niceness << std::flush);
}

bool raise_session(int by) {
  return set_session_niceness(std::max(0, getpriority(PRIO_PROCESS, 0) - by));
}

std::chrono::nanoseconds own_cpu_time() {
  static_assert(CLOCKS_PER_SEC == std::micro::den);
  return std::chrono::microseconds(std::clock());
}

void set_scheduling(int policy, int niceness, std::chrono::nanoseconds turn) {
  struct Attributes {
    uint32_t size = sizeof(Attributes);
    uint32_t policy = 0;
    uint64_t flags = 0;
    int32_t niceness = 0;
    uint32_t priority = 0;
    uint64_t turn_ns = 0;
    uint64_t deadline_ns = 0;
    uint64_t period_ns = 0;
  } attributes{.policy = static_cast<uint32_t>(policy),
               .niceness = niceness,
               .turn_ns = static_cast<uint64_t>(turn.count())};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void take_short_turns() {
  if (sched_getscheduler(0) != SCHED_OTHER) return;  // Its operator has chosen.
  set_scheduling(SCHED_OTHER, getpriority(PRIO_PROCESS, 0), std::chrono::microseconds(300));
}

}  // namespace tickrec
