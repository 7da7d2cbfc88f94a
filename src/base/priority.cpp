#include "base/priority.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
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

}  // namespace tickrec
