// A step may play on after an int3, if the server's handler or a debugger lets it. Its log then has
// one of the two readings below, so that its re-run does too.
#pragma once

#include <atomic>
#include <csignal>
#include <cstdint>

namespace tickrec::game {

// The server's handler returned from a breakpoint instruction in that step.
constexpr const char* kBreakpointSubject = "its breakpoint";
// A debugger or a later handler would have taken one unseen, and the step did not die of one.
constexpr const char* kUnseenBreakpointSubject = "its unseen breakpoint";

// The SDK's handler, which calls GameIo::note_breakpoint(). Null if it has installed none.
inline std::atomic<void (*)(int, siginfo_t*, void*)> breakpoint_handler;

// Whether a SIGTRAP came from an int3 or an int1.
inline bool is_from_breakpoint(const siginfo_t& info) {
  return info.si_code == SI_KERNEL || info.si_code == TRAP_BRKPT;
}

class BreakpointWatch {
 public:
  void begin_step();
  // Whether that handler may have missed one in this step. Safe in a signal handler.
  bool may_have_missed();

 private:
  int64_t pauses_ = -1;  // Of the thread, as the step began.
};

// While this lives, the process plays on after such an instruction. A SIGTRAP that is sent to it
// still ends it.
class PassedBreakpoints {
 public:
  PassedBreakpoints();
  PassedBreakpoints(const PassedBreakpoints&) = delete;
  ~PassedBreakpoints() { sigaction(SIGTRAP, &before_, nullptr); }

  static bool has_passed_any();

 private:
  struct sigaction before_{};
};

}  // namespace tickrec::game
