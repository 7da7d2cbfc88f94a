#pragma once

#include "base/fd.hpp"
#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

// Lets trials that run side by side take turns at the memory that they may use. One always goes
// ahead, however large it is, and no later one passes it once it is next. A turn ends with its
// process too.
class MemoryTurn {
 public:
  // Lowers the trial's `jobs` to what fits, and waits until it does beside the other turns.
  MemoryTurn(const Recording& recording, Trial& trial);

  // For a worker's jobs, which wait only if its container has a limit. Elsewhere a person's re-run
  // must not stand behind a long proof for the sake of an estimate.
  static std::optional<MemoryTurn> if_limited(const Recording& recording, Trial& trial);

  // A child that is given this descriptor, and joins with it, takes turns with this process.
  static int shared_fd();
  static void join(int fd);

 private:
  Fd locks_;
};

}  // namespace tickrec::rerun
