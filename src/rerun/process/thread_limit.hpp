#pragma once

#include <sys/types.h>

#include <atomic>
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
// sandbox's noted_calls() too, which are always refused. Each refusal is noted, since a patch that
// stops after one is not to blame.
namespace tickrec::rerun {

// Far more than a logger or a profiler starts. A re-run's jobs need none.
constexpr unsigned kMostThreads = 256;

// For that process. It sends the parent what it needs over `socket`. A container that already has
// seccomp ask a supervisor allows no second one, and its own limits are then all that there is.
// The result is then false.
bool ask_before_starting_threads(Fd socket);

// For a process that got false: the sandbox's handler of signals has refused a noted call.
void tell_of_refusal(int call, uint64_t first_argument, uint64_t second_argument);

// For its parent. It answers for as long as it lives.
class ThreadLimit {
 public:
  ThreadLimit(Fd socket, pid_t pid);
  ~ThreadLimit();

  // The name of a call that was refused for the first time in that step. A socket such as syslog()
  // makes counts only if the game `makes_sockets` itself, since that function tells of no failure.
  // One whose step could not be read counts for every step.
  std::optional<std::string> first_refused_in(Step step,
                                              const std::function<bool()>& makes_sockets) const;
  // Whether it has asked for a thread when its container allowed no more.
  bool has_lacked_a_thread() const { return has_lacked_a_thread_; }

 private:
  void answer();
  void note_refusal(int call, bool is_for_a_log);
  void take_told_refusals() const;

  const Fd socket_;
  const pid_t pid_;
  const Fd ending_;
  mutable std::mutex mutex_;
  mutable std::map<std::pair<int, bool>, std::optional<Step>> first_refusals_;  // By those two.
  std::atomic<bool> has_lacked_a_thread_ = false;
  std::atomic<bool> has_first_byte_ = false;  // Or it will never come.
  std::jthread thread_;
};

}  // namespace tickrec::rerun
