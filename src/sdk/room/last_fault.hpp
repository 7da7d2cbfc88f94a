#pragma once

#include <atomic>
#include <csignal>

#include "sdk/capture/threads.hpp"

namespace tickrec::room {

// The last fatal signal that was passed on to the server's own handler. That may be a crash
// reporter, or one that recovers, as a script engine's does. All of this is safe in a handler.
class LastFault {
 public:
  // On the thread that has the signal, which interrupted `instruction`. Its handlers return to
  // `restorer`.
  void note(uint64_t instruction, const void* restorer);
  // Whether the caller is running in the handler.
  bool is_handled_by_caller() const;
  // Whether `handler` has returned or jumped out, and left the process alive.
  bool is_over(int signal, const struct sigaction& handler) const;

 private:
  std::atomic<pid_t> thread_ = 0;
  std::atomic<uint64_t> instruction_ = 0;
  std::atomic<uint64_t> restorer_ = 0;
  std::atomic<capture::Clock::time_point> at_;
};

}  // namespace tickrec::room
