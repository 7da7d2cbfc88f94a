#pragma once

#include <chrono>

// What write marks need to know of a debugger, whose breakpoints belong in the game's original
// code. All of this is safe in a signal handler.
namespace tickrec::game {

// Whether one is attached to this thread. It takes about 30 µs.
bool has_debugger();

// Notices a debugger that attaches later, for far less than that at each step.
class DebuggerWatch {
 public:
  // Call it before the game runs, and whenever the game may have been stopped.
  bool has_attached();

 private:
  std::chrono::steady_clock::time_point last_call_;
  std::chrono::steady_clock::time_point last_look_;
};

// A debugger remembers the byte under each breakpoint, and writes it back later. So code may only
// be replaced while its breakpoints are out. They are out for `change`, and put in again after it.
// `change` runs in a process that shares this one's memory, and nothing else.
void with_breakpoints_lifted(void (*change)(void* argument), void* argument);

}  // namespace tickrec::game
