// What the scheduler shares with the stand-ins for libc's functions of threads.
#pragma once

#include <pthread.h>

#include <array>
#include <cerrno>

#include "game/runtime/process.hpp"
#include "game/runtime/thread_table.hpp"
#include "game/server/scheduler.hpp"

// Declares the version of a function that a game which is no server has.
#define RUNTIMES(name) extern "C" decltype(name) __runtime_##name

namespace tickrec::ingame {

constexpr int64_t kSecondNs = 1'000'000'000;

// A thread's part of signals.cpp. Each set is the first word of a sigset_t.
struct ThreadSignals {
  uint64_t blocked;
  uint64_t pending;       // Those that were sent to this thread alone.
  uint32_t stands_for;    // The number of the thread whose handler it runs, or 0.
  bool is_stand_in;       // The server did not make it, so it is sent none.
  bool is_interruptible;  // It is in park_until_signal().
  bool may_restart;
  bool is_interrupted;
};

// A pthread_t is the address of one.
struct Thread : ThreadRecord {
  // ---- The scheduler's ----
  uint64_t turn;  // Of those that are ready, or that wait for one key, the lowest goes first.
  const void* key;
  int64_t waiting_since_ns;
  uint32_t waits_for;  // The number of the one thread that can end its wait, or 0.
  Waker waker;
  bool was_woken;
  bool waits_for_lock;
  bool ends_steps;            // It has called tickrec_end_step(), so it stops only if it waits.
  bool is_always_background;  // It has asked to be.
  uint32_t interruptions;     // Since it last ran out of work. With any, it is in the background.
  uint32_t slices;            // That it has run in the foreground of this step.
  uint32_t naps;              // That a busy loop has been made to take, since its last true wait.
  int error;
  decltype(Lane::exceptions) exceptions;

  // ---- Its life ----
  void* (*run)(void*);
  bool is_detached;
  bool is_exiting;
  bool is_cancelled;
  bool refuses_cancel;
  bool cancels_anywhere;
  struct Cleanup* cleanups;
  struct Destructor* destructors;  // Of its thread_local variables, the latest first.
  uint32_t value_count;
  ThreadSignals signals;

  // ---- What it has set, only to be given back ----
  int policy;
  int priority;

  Thread* following() const { return static_cast<Thread*>(next); }
  bool is_ready() const { return state == State::kReady || state == State::kInterrupted; }
  bool is_background() const { return is_always_background || interruptions > 0; }
};

// Fails the call for a real thread.
Thread& emulated_thread(pthread_t id, const char* call);

Thread* first_thread();
// Null if it has been joined.
Thread* thread_numbered(uint32_t number);
// While no thread runs, one that stands for the step itself.
Thread& this_thread();

// It is ready to run. A `stack_bytes` of 0 asks for the default. Null if there is no room for it.
Thread* add_thread(void* (*run)(void*), void* argument, uint64_t stack_bytes);
// Wakes whoever waits with this thread as the key. One that is detached is then removed.
[[noreturn]] void finish_thread();
void remove_thread(Thread& finished);

struct Wait {
  const void* key = nullptr;
  int64_t deadline_ns = kNever;
  const char* call = nullptr;
  Waker waker = Waker::kThread;
  uint32_t holder = 0;
  // A thread that waits for a lock is in the middle of its work, and is not cancelled there.
  bool is_for_lock = false;
};
// As park(), but a cancelled thread returns, as if woken.
bool wait(const Wait& wait);
// For one that `is_for_lock`. A member of a team can wait so too, unless there is a deadline.
bool wait_for_lock(const Wait& wait);
// Wakes those that have waited longest, and gives their count.
int wake(const void* key, int most);
void wake_thread(Thread& thread);
// It waits for ever. It is not the running one.
void halt(Thread& thread);
// Lets the other threads that are ready run first.
void yield();
// For a thread that polls: it sleeps a little, and longer each time.
void nap();
bool is_other_ready_in_foreground();
// For a thread that has released a lock: one in the background gives way to those that it woke.
void yield_to_foreground();
// As note_fruitless_poll(), but it takes many more. Gives the time by now_ns() that it is to see.
int64_t look_at_clock();
// Unwinds this thread's stack if it has been cancelled.
void test_cancel();

// What the scheduler knows of a parallel loop that is under way: see loops/team.hpp.
struct RunningTeam {
  Thread* caller;
  Thread* members;  // By their numbers. The caller stands for the first.
  void (*wait_for_lock)(const Wait& wait);
  void (*exit)(Exit exit);
  int64_t (*look_at_clock)();  // Gives how far this member's clock is ahead of now_ns().
  void (*note_spin)();
};
extern RunningTeam* running_team;  // Null if there is none, as always between steps.

// Whether a lock or the like is the world's, and so must not be given to libc.
inline bool is_emulated(const volatile void* object) {
  const auto address = reinterpret_cast<uint64_t>(object);
  if (!is_in_call()) return false;
  if (!is_in_world(reinterpret_cast<void*>(address)) && !is_on_thread_stack(address)) return false;
  take_turn();
  return true;
}

inline bool is_emulated(pthread_t id) { return is_emulated(reinterpret_cast<void*>(id)); }

// The time by now_ns() at which that clock shows `time`. Null is never.
int64_t deadline_of(clockid_t clock, const timespec* time);
// The same for a time from now.
int64_t deadline_after(const timespec* time);
inline bool is_valid(const timespec* time) {
  return time == nullptr || (time->tv_nsec >= 0 && time->tv_nsec < kSecondNs);
}
inline bool can_time_waits(clockid_t clock) {
  return clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC;
}

// For functions that give -1 and set errno.
inline int with_errno(int error) {
  if (error != 0) errno = error;
  return error != 0 ? -1 : 0;
}

template <typename T>
T* make_in_world() {
  return static_cast<T*>(allocate_in_world(sizeof(T), Heap::kAlignment));
}

}  // namespace tickrec::ingame
