#pragma once

#include <sys/types.h>

#include <vector>

// What /proc says of other processes. One that has gone has no children, and has used no time.
namespace tickrec {

std::vector<pid_t> children_of(pid_t pid);

// With those that have ended and been waited for, whose time is in whole ticks of the clock.
double cpu_seconds_with_descendants(pid_t pid);

}  // namespace tickrec
