// A server's threads are fibres that take turns on the room's one thread, on virtual time. All
// their state is in the world. docs/internals/threads.md has the design.
#pragma once

#include <cstdint>

namespace tickrec::ingame {

// The virtual CLOCK_MONOTONIC. It moves only while every thread waits, or works in the background.
int64_t now_ns();
// What the virtual CLOCK_REALTIME is ahead of that.
int64_t unix_offset_ns();
constexpr int64_t kNever = INT64_MAX;

// ---- For the step itself ----

void start_main_thread(void (*run)());
// Runs the threads through one step's time. In step 0 none passes: it ends once they all wait.
// Fails the call if some are deadlocked.
void run_threads();

// ---- For the calls that threads make ----

// False in an OutsideWorld scope, a job, a callback from libc, and on a real thread.
bool is_in_thread();

// Whether something other than a thread may end a wait. Such a wait is never a deadlock.
enum class Waker : uint8_t { kOutside, kThread };

// Waits until `key` is woken (true), or until the deadline (false). Callers look again at what they
// wait for, whichever it was. `call` is a literal such as "select". A cancelled thread unwinds from
// here. Fails the call if it would have to wait, and is not in a thread.
bool park(const void* key, int64_t deadline_ns, const char* call, Waker waker = Waker::kOutside);
// It never switches threads, so the step itself may call it too.
void wake_all(const void* key);
// A key for whatever the step's actions bring.
extern const char outside_events;

// For a call that found nothing and did not wait. A thread that makes many is made to sleep, so
// that the others run and time passes. It keeps errno.
void note_fruitless_poll();

// A call such as exit(), for a thread to make in a job's place.
struct Exit {
  void (*call)(int);
  int code;
};
// In a job of a parallel loop it does not return: the thread that started the loop exits.
void leave_loop_to(Exit exit);

// No thread ever runs again. Call it in a thread.
[[noreturn]] void stop_threads();

// Runs the destructors of this thread's thread_local variables, as exit() does first. In a signal's
// handler, also those of the thread that has taken the signal.
void destroy_thread_locals();
bool has_thread_locals_to_destroy(const void* module);
// Gives those between two offsets their first values again, in every thread.
void reset_all_thread_locals(uint64_t begin, uint64_t end);

}  // namespace tickrec::ingame
