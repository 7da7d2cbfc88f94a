// Keeps a process from using up a CPU quota that it shares with a room. The kernel would then stop
// the room too, for most of a period, and no priority prevents that.
//
// Each paced thread has a timer of its own processor time. As that fires, the thread sleeps for as
// long as the group has used most of its quota within the last period. So any work is paced,
// wherever it is written. The process always gets a small part, or nothing would be saved.
#pragma once

#include <sys/types.h>

#include "base/container.hpp"

namespace tickrec {

// Paces this thread, and those that call pace_this_thread() from now on. It takes SIGVTALRM. Where
// the group does not count its time, that is taken to be this process's and `room`'s.
void keep_within_quota(const CpuQuota& quota, pid_t room);

// For each new thread. It does nothing in a process that has not called the above.
void pace_this_thread();

}  // namespace tickrec
