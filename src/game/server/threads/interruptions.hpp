// Long work is interrupted, so that a step ends in time. A thread's run is cut into slices by
// counting the functions that it enters. After each, a live room decides by the clock, and logs an
// interruption. A re-run interrupts it after the same slice.
#pragma once

#include "game/server/threads/thread.hpp"

namespace tickrec::ingame {

// As a step begins and ends.
void begin_interruptions();
void end_interruptions();
// Call it before each run of a thread. False if the step has no time for it.
bool may_run(Thread& thread, bool time_has_passed);

// A thread is not interrupted while it holds a lock that is outside the world, such as libstdc++'s
// own: the next to want it would block them all. `more` is 1 or -1. Gives `error` back.
int note_real_lock(int error, int more);

// The scheduler's: moves the running thread to the background, and returns when it runs again.
void interrupt_thread();

}  // namespace tickrec::ingame

// Counts as the entry of a function, for a loop that may call nothing but libc. In switches.S.
extern "C" void tickrec_count_call();
