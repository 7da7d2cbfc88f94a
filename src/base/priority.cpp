#include "base/priority.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

namespace tickrec {

void give_way_to_steps(int niceness) {
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + niceness);
  // Where Linux shares a core among sessions, only a session's niceness counts against another.
  // A session that it does not lead may be a user's shell, or a room's.
  if (getsid(0) == getpid()) std::ofstream("/proc/self/autogroup") << getpriority(PRIO_PROCESS, 0);
}

}  // namespace tickrec
