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
  // For a room that is ending in some other way: whether a thread whose handler was not seen to be
  // over has left it all the same. That thread is sent the signal `question`, unless that is 0,
  // whose handler must call answer().
  bool has_left_handler(int question);
  void answer();

 private:
  enum class Answer : uint8_t { kNone, kAwaited, kInHandler, kOutOfHandler };

  std::atomic<Answer> answer_ = Answer::kNone;
  std::atomic<pid_t> thread_ = 0;
  std::atomic<uint64_t> instruction_ = 0;
  std::atomic<uint64_t> restorer_ = 0;
  std::atomic<capture::Clock::time_point> at_;
};

}  // namespace tickrec::room
