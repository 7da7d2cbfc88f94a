#pragma once

#include <chrono>

namespace tickrec {

// A step then gets three quarters of a core that it shares with one such process. More than this
// made acknowledgements slower, and steps no more punctual (journal/giving-way.md).
constexpr int kNicenessBesideSteps = 5;

// For an uplink or a worker that a tester is waiting for.
constexpr int kNicenessOfPress = 2;

// For workers, which must leave the core to recorders and uplinks too (journal/scheduler.md).
constexpr int kNicenessOfSpareTime = 10;

// Makes this process give way to rooms' steps on a shared core. Call it before starting threads.
// It costs nothing on a core with time to spare, and a failure only loses the preference.
void give_way_to_steps(int niceness = kNicenessBesideSteps);

// Where Linux shares a core among sessions, only this counts against a process in another. Returns
// whether it was set, which takes a process that leads its session.
bool set_session_niceness(int niceness);

// The same, to `by` less than this process's own niceness.
bool raise_session(int by);

// Of the whole process, for those that keep a higher priority for only so much.
std::chrono::nanoseconds own_cpu_time();

// Sets this thread's policy and niceness, which those that it starts inherit. From Linux 6.12 on,
// one with shorter turns gets no more of a full core, but waits less for it. 0 is the usual turn.
void set_scheduling(int policy, int niceness, std::chrono::nanoseconds turn);
// For a server whose work comes in small parts. Call it before starting threads.
void take_short_turns();

}  // namespace tickrec
