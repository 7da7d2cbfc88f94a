#pragma once

namespace tickrec {

// A step then gets three quarters of a core that it shares with one such process. More than this
// made acknowledgements slower, and steps no more punctual (journal/giving-way.md).
constexpr int kNicenessBesideSteps = 5;

// For an uplink, a recorder or a worker that a tester is waiting for.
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

}  // namespace tickrec
