// Condition variables, semaphores and barriers.
#include <semaphore.h>

#include <climits>

#include "game/runtime/condition_layout.hpp"
#include "game/server/threads/lock_layouts.hpp"
#include "game/server/threads/locks.hpp"

RUNTIMES(pthread_cond_wait);
RUNTIMES(pthread_cond_timedwait);
RUNTIMES(pthread_cond_clockwait);
RUNTIMES(pthread_cond_destroy);
REAL(pthread_cond_init);
REAL(pthread_cond_signal);
REAL(pthread_cond_broadcast);
REAL(pthread_barrier_init);
REAL(pthread_barrier_wait);
REAL(pthread_barrier_destroy);
REAL(sem_init);
REAL(sem_destroy);
REAL(sem_getvalue);
REAL(sem_post);
REAL(sem_wait);
REAL(sem_trywait);
REAL(sem_clockwait);

namespace tickrec::ingame {
namespace {

uint32_t& count_of(sem_t* semaphore) { return as<Semaphore>(semaphore).count; }

clockid_t clock_of(pthread_cond_t* condition) {
  const bool is_monotonic = (as<Condition>(condition).flags & Condition::kIsMonotonic) != 0;
  return is_monotonic ? CLOCK_MONOTONIC : CLOCK_REALTIME;
}

int wait_for(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
             const timespec* end) {
  if (!is_valid(end) || !can_time_waits(clock)) return EINVAL;
  test_cancel();
  if (const int error = unlock_mutex(mutex)) return error;
  const bool was_woken =
      wait({.key = condition, .deadline_ns = deadline_of(clock, end), .call = "pthread_cond_wait"});
  lock_mutex(mutex);
  // It must not use up a signal that another thread could have had.
  if (was_woken && this_thread().is_cancelled && !this_thread().refuses_cancel) wake(condition, 1);
  test_cancel();
  return was_woken ? 0 : ETIMEDOUT;
}

int take(sem_t* semaphore, clockid_t clock, const timespec* end) {
  if (!is_valid(end) || !can_time_waits(clock)) return EINVAL;
  test_cancel();
  while (count_of(semaphore) == 0) {
    if (!park(semaphore, deadline_of(clock, end), "sem_wait", Waker::kThread) &&
        count_of(semaphore) == 0)
      return ETIMEDOUT;
  }
  --count_of(semaphore);
  return 0;
}

}  // namespace

extern "C" {

int __wrap_pthread_cond_init(pthread_cond_t* condition, const pthread_condattr_t* options) {
  if (!is_emulated(condition)) return __real_pthread_cond_init(condition, options);
  clockid_t clock = CLOCK_REALTIME;
  if (options != nullptr) pthread_condattr_getclock(options, &clock);
  cleared_as<Condition>(condition).flags = clock == CLOCK_MONOTONIC ? Condition::kIsMonotonic : 0;
  return 0;
}

int __wrap_pthread_cond_destroy(pthread_cond_t* condition) {
  if (!is_emulated(condition)) return __runtime_pthread_cond_destroy(condition);
  as<Condition>(condition).flags |= Condition::kIsDestroyed;
  return 0;
}

int __wrap_pthread_cond_wait(pthread_cond_t* condition, pthread_mutex_t* mutex) {
  if (!is_emulated(condition)) return __runtime_pthread_cond_wait(condition, mutex);
  return wait_for(condition, mutex, CLOCK_MONOTONIC, nullptr);
}

int __wrap_pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                                  const timespec* end) {
  if (!is_emulated(condition)) return __runtime_pthread_cond_timedwait(condition, mutex, end);
  return wait_for(condition, mutex, clock_of(condition), end);
}

int __wrap_pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                                  clockid_t clock, const timespec* end) {
  if (!is_emulated(condition))
    return __runtime_pthread_cond_clockwait(condition, mutex, clock, end);
  return wait_for(condition, mutex, clock, end);
}

int __wrap_pthread_cond_signal(pthread_cond_t* condition) {
  if (!is_emulated(condition)) return __real_pthread_cond_signal(condition);
  wake(condition, 1);
  return 0;
}

int __wrap_pthread_cond_broadcast(pthread_cond_t* condition) {
  if (!is_emulated(condition)) return __real_pthread_cond_broadcast(condition);
  wake_all(condition);
  return 0;
}

int __wrap_pthread_barrier_init(pthread_barrier_t* barrier, const pthread_barrierattr_t* options,
                                unsigned count) {
  if (!is_emulated(barrier)) return __real_pthread_barrier_init(barrier, options, count);
  if (count == 0 || count >= INT_MAX) return EINVAL;
  cleared_as<Barrier>(barrier).count = count;
  return 0;
}

int __wrap_pthread_barrier_wait(pthread_barrier_t* opaque) {
  if (!is_emulated(opaque)) return __real_pthread_barrier_wait(opaque);
  auto& barrier = as<Barrier>(opaque);
  if (++barrier.arrived == barrier.count) {
    barrier.arrived = 0;
    ++barrier.round;
    wake_all(opaque);
    return PTHREAD_BARRIER_SERIAL_THREAD;
  }
  // Nothing else wakes it, and the barrier may be gone by the time that it runs.
  wait({.key = opaque, .call = "pthread_barrier_wait", .is_for_lock = true});
  this_thread().interruptions = 0;
  return 0;
}

int __wrap_pthread_barrier_destroy(pthread_barrier_t* barrier) {
  return is_emulated(barrier) ? 0 : __real_pthread_barrier_destroy(barrier);
}

int __wrap_sem_init(sem_t* semaphore, int is_shared, unsigned count) {
  if (!is_emulated(semaphore)) return __real_sem_init(semaphore, is_shared, count);
  if (count > SEM_VALUE_MAX) return with_errno(EINVAL);
  cleared_as<Semaphore>(semaphore).count = count;
  return 0;
}

int __wrap_sem_destroy(sem_t* semaphore) {
  return is_emulated(semaphore) ? 0 : __real_sem_destroy(semaphore);
}

int __wrap_sem_getvalue(sem_t* semaphore, int* count) {
  if (!is_emulated(semaphore)) return __real_sem_getvalue(semaphore, count);
  *count = static_cast<int>(count_of(semaphore));
  return 0;
}

int __wrap_sem_post(sem_t* semaphore) {
  if (!is_emulated(semaphore)) return __real_sem_post(semaphore);
  if (count_of(semaphore) == SEM_VALUE_MAX) return with_errno(EOVERFLOW);
  if (count_of(semaphore)++ == 0) wake_all(semaphore);
  return 0;
}

int __wrap_sem_wait(sem_t* semaphore) {
  if (!is_emulated(semaphore)) return __real_sem_wait(semaphore);
  return with_errno(take(semaphore, CLOCK_MONOTONIC, nullptr));
}

int __wrap_sem_trywait(sem_t* semaphore) {
  if (!is_emulated(semaphore)) return __real_sem_trywait(semaphore);
  if (count_of(semaphore) > 0) return --count_of(semaphore), 0;
  note_fruitless_poll();
  return with_errno(EAGAIN);
}

int __wrap_sem_clockwait(sem_t* semaphore, clockid_t clock, const timespec* end) {
  if (!is_emulated(semaphore)) return __real_sem_clockwait(semaphore, clock, end);
  return with_errno(take(semaphore, clock, end));
}

int __wrap_sem_timedwait(sem_t* semaphore, const timespec* end) {
  return __wrap_sem_clockwait(semaphore, CLOCK_REALTIME, end);
}

}  // extern "C"
}  // namespace tickrec::ingame
