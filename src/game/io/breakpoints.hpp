#pragma once

#include <csignal>

namespace tickrec::game {

// As the path of a reading, which says that the server's handler returned from a breakpoint
// instruction in that step.
constexpr const char* kBreakpointSubject = "its breakpoint";

// Whether a SIGTRAP came from an int3 or an int1.
inline bool is_from_breakpoint(const siginfo_t& info) {
  return info.si_code == SI_KERNEL || info.si_code == TRAP_BRKPT;
}

// While this lives, the process plays on after such an instruction. A SIGTRAP that is sent to it
// still ends it.
class PassedBreakpoints {
 public:
  PassedBreakpoints() {
    struct sigaction action{};
    action.sa_sigaction = [](int signal, siginfo_t* info, void* /*context*/) {
      if (is_from_breakpoint(*info)) return;
      std::signal(signal, SIG_DFL);
      std::raise(signal);
    };
    action.sa_flags = SA_SIGINFO | SA_ONSTACK;
    sigaction(SIGTRAP, &action, &before_);
  }
  PassedBreakpoints(const PassedBreakpoints&) = delete;
  ~PassedBreakpoints() { sigaction(SIGTRAP, &before_, nullptr); }

 private:
  struct sigaction before_{};
};

}  // namespace tickrec::game
