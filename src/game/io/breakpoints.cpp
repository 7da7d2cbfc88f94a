#include "game/io/breakpoints.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <string_view>
#include <utility>

#include "base/fd.hpp"

namespace tickrec::game {
namespace {

std::atomic<bool> has_passed = false;

bool has_debugger() {
  std::array<char, 512> start{};
  const Fd status(open("/proc/thread-self/status", O_RDONLY | O_CLOEXEC));
  if (!status || read(status.get(), start.data(), start.size() - 1) <= 0) return false;
  const std::string_view text(start.data());
  return text.find("\nTracerPid:\t") != text.npos && text.find("\nTracerPid:\t0\n") == text.npos;
}

}  // namespace

bool BreakpointWatch::may_have_missed() {
  if (breakpoint_handler == nullptr) return false;
  struct sigaction now{};
  sigaction(SIGTRAP, nullptr, &now);
  if (now.sa_sigaction != breakpoint_handler && now.sa_handler != SIG_DFL &&
      now.sa_handler != SIG_IGN)
    return true;
  // To look for a debugger costs more, and one that took a breakpoint has made this thread pause.
  rusage used{};
  getrusage(RUSAGE_THREAD, &used);
  return std::exchange(pauses_, used.ru_nvcsw) != used.ru_nvcsw && has_debugger();
}

void BreakpointWatch::begin_step() {
  if (breakpoint_handler == nullptr) return;
  rusage used{};
  getrusage(RUSAGE_THREAD, &used);
  pauses_ = used.ru_nvcsw;
}

PassedBreakpoints::PassedBreakpoints() {
  has_passed = false;
  struct sigaction action{};
  action.sa_sigaction = [](int signal, siginfo_t* info, void* /*context*/) {
    if (is_from_breakpoint(*info)) return has_passed.store(true);
    std::signal(signal, SIG_DFL);
    std::raise(signal);
  };
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigaction(SIGTRAP, &action, &before_);
}

bool PassedBreakpoints::has_passed_any() { return has_passed; }

}  // namespace tickrec::game
