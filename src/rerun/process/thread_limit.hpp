#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "base/fd.hpp"
#include "base/step.hpp"

// Bounds the threads of a sandboxed process. RLIMIT_NPROC cannot: it counts all of a user's, and
// none of root's. So the process has seccomp ask its parent about each one. It asks about the
// sandbox's noted_calls() too, which are always refused.
namespace tickrec::rerun {

// Far more than a logger or a profiler starts. A re-run's jobs need none.
constexpr unsigned kMostThreads = 256;

// For that process. It sends the parent what it needs over `socket`. A container that already has
// seccomp ask a supervisor allows no second one, and its own limits are then all that there is.
// The result is then false.
bool ask_before_starting_threads(Fd socket);

// For its parent. It answers for as long as it lives.
class ThreadLimit {
 public:
  ThreadLimit(Fd socket, pid_t pid);
  ~ThreadLimit();

  // The name of a call that was refused for the first time in that step. A socket such as syslog()
  // makes counts only if the game `makes_sockets` itself, since that function tells of no failure.
  std::optional<std::string> first_refused_in(Step step,
                                              const std::function<bool()>& makes_sockets) const;

 private:
  void answer();
  void note_refusal(int call, bool is_for_a_log);

  const Fd socket_;
  const pid_t pid_;
  const Fd ending_;
  mutable std::mutex mutex_;
  std::map<std::pair<int, bool>, Step> first_refusals_;  // By those two.
  std::jthread thread_;
};

}  // namespace tickrec::rerun
