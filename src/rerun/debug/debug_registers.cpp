#include "rerun/debug/debug_registers.hpp"

#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <string_view>

namespace tickrec::rerun {
namespace {

bool a_watchpoint_goes_off() {
  constexpr uint64_t kWatchFirstForWrites = 1 | 1 << 16;
  static volatile char watched = 0;
  const pid_t child = fork();
  if (child < 0) return false;
  if (child == 0) {
    if (ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) == 0 && raise(SIGSTOP) == 0) watched = 1;
    _exit(watched);
  }
  bool went_off = false;
  for (int status = 0;
       TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) == child && WIFSTOPPED(status);) {
    went_off |= WSTOPSIG(status) == SIGTRAP;
    ptrace(PTRACE_POKEUSER, child, debug_register(0), &watched);
    ptrace(PTRACE_POKEUSER, child, debug_register(kControlRegister), kWatchFirstForWrites);
    ptrace(PTRACE_CONT, child, nullptr, nullptr);
  }
  return went_off;
}

}  // namespace

bool has_debug_registers() {
  static const bool kHasThem = [] {
    const char* const setting = std::getenv("TICKREC_NO_DEBUG_REGISTERS");
    return (setting == nullptr || std::string_view(setting) != "1") && a_watchpoint_goes_off();
  }();
  return kHasThem;
}

}  // namespace tickrec::rerun
