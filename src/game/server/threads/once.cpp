// What runs once: a function's static, and pthread_once(). Its thread may wait or be interrupted
// halfway, and the others must then wait for it.
#include "game/server/threads/thread.hpp"

RUNTIMES(pthread_once);
extern "C" {
int __runtime___cxa_guard_acquire(void* guard);
void __runtime___cxa_guard_release(void* guard);
void __real___cxa_guard_abort(void* guard);
}

namespace tickrec::ingame {
namespace {

// The compiler's own code tests the first byte.
struct Guard {
  uint32_t is_made;
  uint32_t maker;
};

// Jobs have a way of their own.
bool is_threads(const void* guard) { return !is_in_job() && is_emulated(guard); }

void leave(Guard& guard, bool is_made) {
  guard = {is_made ? 1U : 0U, 0};
  wake_all(&guard);
}

// As glibc has them. While its routine runs, the other bits have the thread's number.
constexpr pthread_once_t kRunning = 1, kDone = 2, kStateBits = 2;

}  // namespace

extern "C" {

int __wrap___cxa_guard_acquire(Guard* guard) {
  if (!is_emulated(guard)) return __runtime___cxa_guard_acquire(guard);
  while (guard->is_made == 0 && guard->maker != 0) {
    wait_for_lock({.key = guard,
                   .call = "a static's initialiser",
                   .holder = guard->maker,
                   .is_for_lock = true});
  }
  if (is_in_job()) return __runtime___cxa_guard_acquire(guard);
  if (guard->is_made != 0) return 0;
  guard->maker = this_thread().number;
  return 1;
}

void __wrap___cxa_guard_release(Guard* guard) {
  is_threads(guard) ? leave(*guard, true) : __runtime___cxa_guard_release(guard);
}

void __wrap___cxa_guard_abort(Guard* guard) {
  is_threads(guard) ? leave(*guard, false) : __real___cxa_guard_abort(guard);
}

int __wrap_pthread_once(pthread_once_t* once, void (*routine)()) {
  if (!is_emulated(once)) return __runtime_pthread_once(once, routine);
  while ((*once & kRunning) != 0) {
    wait_for_lock({.key = once,
                   .call = "pthread_once",
                   .holder = static_cast<uint32_t>(*once) >> kStateBits,
                   .is_for_lock = true});
  }
  if (*once == kDone) return 0;
  *once = static_cast<pthread_once_t>(this_thread().number << kStateBits) | kRunning;
  // If the routine throws, the next thread has a try.
  struct Outcome {
    pthread_once_t* once;
    pthread_once_t state = PTHREAD_ONCE_INIT;
    ~Outcome() {
      *once = state;
      wake_all(once);
    }
  } outcome{once};
  routine();
  outcome.state = kDone;
  return 0;
}

}  // extern "C"
}  // namespace tickrec::ingame
