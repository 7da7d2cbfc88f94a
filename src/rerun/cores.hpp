#pragma once

#include <sched.h>

#include <algorithm>

namespace tickrec::rerun {

// Those that this process may run on, which may be fewer than the machine has.
inline unsigned usable_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return std::max(CPU_COUNT(&cores), 1);
}

}  // namespace tickrec::rerun
