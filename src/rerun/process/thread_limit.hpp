#pragma once

#include <sys/types.h>

#include <thread>

#include "base/fd.hpp"

// Bounds the threads of a sandboxed process. RLIMIT_NPROC cannot: it counts all of a user's, and
// none of root's. So the process has seccomp ask its parent about each one.
namespace tickrec::rerun {

// Far more than a logger or a profiler starts. A re-run's jobs need none.
constexpr unsigned kMostThreads = 256;

// For that process. It sends the parent what it needs over `socket`. A container that already has
// seccomp ask a supervisor allows no second one, and its own limits are then all that there is.
void ask_before_starting_threads(Fd socket);

// For its parent. It answers for as long as it lives.
class ThreadLimit {
 public:
  ThreadLimit(Fd socket, pid_t pid);
  ~ThreadLimit();

 private:
  void answer() const;

  const Fd socket_;
  const pid_t pid_;
  const Fd ending_;
  std::jthread thread_;
};

}  // namespace tickrec::rerun
