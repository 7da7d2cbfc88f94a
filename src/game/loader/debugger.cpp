#include "game/loader/debugger.hpp"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <string_view>
#include <utility>

namespace tickrec::game {
namespace {

using namespace std::chrono_literals;

// A debugger keeps a process stopped while it reads its symbols, which takes gdb 100 ms or more.
// This is just over the usual time between steps, so a room that is on time need not look.
constexpr auto kShortestStop = 36ms;
// For a debugger that attaches without stopping the process.
constexpr auto kMostBetweenLooks = 1s;

}  // namespace

bool has_debugger() {
  const int file = open("/proc/thread-self/status", O_RDONLY | O_CLOEXEC);
  if (file < 0) return false;
  std::array<char, 512> start;  // The tracer is on the eighth line.
  const ssize_t size = read(file, start.data(), start.size());
  close(file);
  const std::string_view status(start.data(), size > 0 ? size : 0);
  return status.find("\nTracerPid:") != std::string_view::npos &&
         status.find("\nTracerPid:\t0\n") == std::string_view::npos;
}

bool DebuggerWatch::has_attached() {
  const auto now = std::chrono::steady_clock::now();
  const bool was_stopped = now - std::exchange(last_call_, now) >= kShortestStop;
  if (!was_stopped && now - last_look_ < kMostBetweenLooks) return false;
  last_look_ = now;
  return has_debugger();
}

// A child of vfork() would trip over the breakpoints, so debuggers take them out while it lives.
// NOLINTBEGIN(bugprone-unsafe-functions,clang-analyzer-*fork)
void with_breakpoints_lifted(void (*change)(void*), void* argument) {
  const pid_t child = vfork();
  if (child <= 0) change(argument);
  if (child == 0) _exit(0);
  if (child > 0) waitpid(child, nullptr, 0);
}
// NOLINTEND(bugprone-unsafe-functions,clang-analyzer-*fork)

}  // namespace tickrec::game
