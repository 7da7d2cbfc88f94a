#pragma once

#include <ucontext.h>

// A debugger's breakpoint may lie inside a detour's jump, so no thread may go on in the game until
// the original code is back. While there are detours, each job thread has a timer that runs out
// during any debugger's stop. Its signal then comes before the thread's next instruction.
namespace tickrec::game {

// The signal is kJobSignal, with this value.
constexpr int kJobAlarmValue = 1;

// Call it once that signal has a handler, which calls on_job_alarm(). It lasts for good.
void enable_job_alarms();
void on_job_alarm(ucontext_t& interrupted);

// On a job thread, around each of its lanes.
void begin_job();
void end_job();
// Before a call that the signal would cut short. Any thread.
void silence_job_alarm();

}  // namespace tickrec::game
