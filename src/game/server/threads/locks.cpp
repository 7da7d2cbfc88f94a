// Mutexes, read-write locks and spin locks.
#include "game/server/threads/locks.hpp"

#include <bit>

#include "game/server/threads/interruptions.hpp"
#include "game/server/threads/lock_layouts.hpp"

RUNTIMES(pthread_mutex_lock);
RUNTIMES(pthread_mutex_trylock);
RUNTIMES(pthread_mutex_clocklock);
RUNTIMES(pthread_mutex_unlock);
RUNTIMES(pthread_rwlock_rdlock);
RUNTIMES(pthread_rwlock_wrlock);
RUNTIMES(pthread_rwlock_trywrlock);
RUNTIMES(pthread_rwlock_clockwrlock);
RUNTIMES(pthread_rwlock_unlock);
REAL(pthread_mutex_init);
REAL(pthread_mutex_destroy);
REAL(pthread_rwlock_init);
REAL(pthread_rwlock_destroy);
REAL(pthread_rwlock_tryrdlock);
REAL(pthread_rwlock_clockrdlock);
REAL(pthread_spin_init);
REAL(pthread_spin_destroy);
REAL(pthread_spin_lock);
REAL(pthread_spin_trylock);
REAL(pthread_spin_unlock);

namespace tickrec::ingame {
namespace {

// How long a call waits for a lock that is taken.
struct Patience {
  const char* call;
  int error = 0;
  clockid_t clock = CLOCK_MONOTONIC;
  const timespec* end = nullptr;
};
constexpr timespec kLongAgo{};
constexpr Patience kNone{"a lock", EBUSY, CLOCK_MONOTONIC, &kLongAgo};

int own_number() { return static_cast<int>(this_thread().number); }

// Gives 0 once the lock is free.
int wait_until_free(const volatile void* lock, const Patience& patience, const auto& is_taken,
                    const auto& holder) {
  while (is_taken()) {
    if (!is_valid(patience.end) || !can_time_waits(patience.clock)) return EINVAL;
    const bool was_woken = wait_for_lock({.key = const_cast<const void*>(lock),
                                          .deadline_ns = deadline_of(patience.clock, patience.end),
                                          .call = patience.call,
                                          .holder = static_cast<uint32_t>(holder()),
                                          .is_for_lock = true});
    if (!was_woken && is_taken()) return patience.error;
  }
  return 0;
}

void wake_waiters(const volatile void* lock) {
  wake_all(const_cast<const void*>(lock));
  yield_to_foreground();
}

// ---- Mutexes ----

int kind_of(const Mutex& mutex) {
  if (mutex.kind != Mutex::kDestroyed && (mutex.kind & Mutex::kRobust) != 0)
    fail_call("it uses a robust mutex (pthread_mutexattr_setrobust), which a server cannot have");
  return mutex.kind & Mutex::kKindBits;
}

// Rooms and workers of 0.3.0 refuse a build that calls pthread_mutexattr_getrobust().
bool ask_for_robustness(const pthread_mutexattr_t& options) {
  pthread_mutexattr_t plain = options;
  pthread_mutexattr_setrobust(&plain, PTHREAD_MUTEX_STALLED);
  return std::bit_cast<uint32_t>(plain) != std::bit_cast<uint32_t>(options);
}

int lock(pthread_mutex_t* mutex, const Patience& patience) {
  auto& state = as<Mutex>(mutex);
  const int kind = kind_of(state), self = own_number();
  if (state.state != Mutex::kFree) {
    if (state.owner == self && kind == PTHREAD_MUTEX_RECURSIVE) return ++state.depth, 0;
    if (state.owner == self && kind == PTHREAD_MUTEX_ERRORCHECK && patience.error != EBUSY)
      return EDEADLK;
    const auto is_taken = [&] {
      if (state.state != Mutex::kFree) state.state = Mutex::kWanted;
      return state.state != Mutex::kFree;
    };
    if (const int error = wait_until_free(mutex, patience, is_taken, [&] { return state.owner; }))
      return error;
  }
  state.state = Mutex::kTaken;
  state.owner = self;
  state.depth = state.users = 1;
  return 0;
}

// ---- Read-write locks ----

int lock_to_read(pthread_rwlock_t* lock, const Patience& patience) {
  auto& state = as<SharedLock>(lock);
  if (state.writer == own_number() && patience.error != EBUSY) return EDEADLK;
  const bool prefers_writers = state.kind == PTHREAD_RWLOCK_PREFER_WRITER_NONRECURSIVE_NP;
  const int error = wait_until_free(
      lock, patience,
      [&] { return state.writer != 0 || (prefers_writers && state.waiting_writers > 0); },
      [&] { return state.writer; });
  if (error != 0) return error;
  ++state.readers;
  state.readers_numbers ^= own_number();
  return 0;
}

int lock_to_write(pthread_rwlock_t* lock, const Patience& patience) {
  auto& state = as<SharedLock>(lock);
  if (state.writer == own_number() && patience.error != EBUSY) return EDEADLK;
  ++state.waiting_writers;
  const int error = wait_until_free(
      lock, patience, [&] { return state.writer != 0 || state.readers > 0; },
      [&] { return state.readers == 1 ? state.readers_numbers : state.writer; });
  --state.waiting_writers;
  if (error == 0) {
    state.writer = own_number();
  } else {
    wake_all(lock);  // Readers may have been waiting behind it.
  }
  return error;
}

// ---- Spin locks ----

int lock(pthread_spinlock_t* lock, const Patience& patience) {
  const int error = wait_until_free(
      lock, patience, [=] { return *lock != kFreeSpinLock; }, [=] { return -*lock; });
  if (error == 0) *lock = -own_number();
  return error;
}

}  // namespace

int lock_mutex(pthread_mutex_t* mutex) { return lock(mutex, {"pthread_mutex_lock"}); }

int unlock_mutex(pthread_mutex_t* mutex) {
  auto& state = as<Mutex>(mutex);
  const int kind = kind_of(state);
  if (kind == PTHREAD_MUTEX_RECURSIVE || kind == PTHREAD_MUTEX_ERRORCHECK) {
    if (state.owner != own_number()) return EPERM;
    if (--state.depth > 0) return 0;
  }
  if (state.state == Mutex::kWanted) wake_all(mutex);
  state.state = Mutex::kFree;
  state.owner = 0;
  state.depth = state.users = 0;
  return 0;
}

extern "C" {

int __wrap_pthread_mutex_init(pthread_mutex_t* mutex, const pthread_mutexattr_t* options) {
  if (!is_emulated(mutex)) return __real_pthread_mutex_init(mutex, options);
  int kind = PTHREAD_MUTEX_DEFAULT;
  if (options != nullptr) {
    pthread_mutexattr_gettype(options, &kind);
    if (ask_for_robustness(*options)) kind |= Mutex::kRobust;
  }
  cleared_as<Mutex>(mutex).kind = kind;
  return 0;
}

int __wrap_pthread_mutex_destroy(pthread_mutex_t* mutex) {
  if (!is_emulated(mutex)) return __real_pthread_mutex_destroy(mutex);
  if (as<Mutex>(mutex).users != 0) return EBUSY;
  as<Mutex>(mutex).kind = Mutex::kDestroyed;
  return 0;
}

int __wrap_pthread_mutex_lock(pthread_mutex_t* mutex) {
  if (!is_emulated(mutex)) return note_real_lock(__runtime_pthread_mutex_lock(mutex), 1);
  tickrec_count_call();
  return lock_mutex(mutex);
}

int __wrap_pthread_mutex_trylock(pthread_mutex_t* mutex) {
  if (!is_emulated(mutex)) return note_real_lock(__runtime_pthread_mutex_trylock(mutex), 1);
  return lock(mutex, kNone);
}

int __wrap_pthread_mutex_clocklock(pthread_mutex_t* mutex, clockid_t clock, const timespec* end) {
  if (!is_emulated(mutex))
    return note_real_lock(__runtime_pthread_mutex_clocklock(mutex, clock, end), 1);
  return lock(mutex, {"pthread_mutex_timedlock", ETIMEDOUT, clock, end});
}

int __wrap_pthread_mutex_timedlock(pthread_mutex_t* mutex, const timespec* end) {
  return __wrap_pthread_mutex_clocklock(mutex, CLOCK_REALTIME, end);
}

int __wrap_pthread_mutex_unlock(pthread_mutex_t* mutex) {
  if (!is_emulated(mutex)) return note_real_lock(__runtime_pthread_mutex_unlock(mutex), -1);
  const int error = unlock_mutex(mutex);
  yield_to_foreground();
  return error;
}

int __wrap_pthread_rwlock_init(pthread_rwlock_t* lock, const pthread_rwlockattr_t* options) {
  if (!is_emulated(lock)) return __real_pthread_rwlock_init(lock, options);
  int kind = PTHREAD_RWLOCK_DEFAULT_NP;
  if (options != nullptr) pthread_rwlockattr_getkind_np(options, &kind);
  cleared_as<SharedLock>(lock).kind = kind;
  return 0;
}

int __wrap_pthread_rwlock_destroy(pthread_rwlock_t* lock) {
  return is_emulated(lock) ? 0 : __real_pthread_rwlock_destroy(lock);
}

int __wrap_pthread_rwlock_rdlock(pthread_rwlock_t* lock) {
  if (!is_emulated(lock)) return note_real_lock(__runtime_pthread_rwlock_rdlock(lock), 1);
  tickrec_count_call();
  return lock_to_read(lock, {"pthread_rwlock_rdlock"});
}

int __wrap_pthread_rwlock_wrlock(pthread_rwlock_t* lock) {
  if (!is_emulated(lock)) return note_real_lock(__runtime_pthread_rwlock_wrlock(lock), 1);
  tickrec_count_call();
  return lock_to_write(lock, {"pthread_rwlock_wrlock"});
}

int __wrap_pthread_rwlock_tryrdlock(pthread_rwlock_t* lock) {
  if (!is_emulated(lock)) return note_real_lock(__real_pthread_rwlock_tryrdlock(lock), 1);
  return lock_to_read(lock, kNone);
}

int __wrap_pthread_rwlock_trywrlock(pthread_rwlock_t* lock) {
  if (!is_emulated(lock)) return note_real_lock(__runtime_pthread_rwlock_trywrlock(lock), 1);
  return lock_to_write(lock, kNone);
}

int __wrap_pthread_rwlock_clockrdlock(pthread_rwlock_t* lock, clockid_t clock,
                                      const timespec* end) {
  if (!is_emulated(lock))
    return note_real_lock(__real_pthread_rwlock_clockrdlock(lock, clock, end), 1);
  return lock_to_read(lock, {"pthread_rwlock_timedrdlock", ETIMEDOUT, clock, end});
}

int __wrap_pthread_rwlock_clockwrlock(pthread_rwlock_t* lock, clockid_t clock,
                                      const timespec* end) {
  if (!is_emulated(lock))
    return note_real_lock(__runtime_pthread_rwlock_clockwrlock(lock, clock, end), 1);
  return lock_to_write(lock, {"pthread_rwlock_timedwrlock", ETIMEDOUT, clock, end});
}

int __wrap_pthread_rwlock_timedrdlock(pthread_rwlock_t* lock, const timespec* end) {
  return __wrap_pthread_rwlock_clockrdlock(lock, CLOCK_REALTIME, end);
}

int __wrap_pthread_rwlock_timedwrlock(pthread_rwlock_t* lock, const timespec* end) {
  return __wrap_pthread_rwlock_clockwrlock(lock, CLOCK_REALTIME, end);
}

int __wrap_pthread_rwlock_unlock(pthread_rwlock_t* lock) {
  if (!is_emulated(lock)) return note_real_lock(__runtime_pthread_rwlock_unlock(lock), -1);
  auto& state = as<SharedLock>(lock);
  if (state.writer != 0) {
    state.writer = 0;
  } else if (state.readers > 0) {
    state.readers_numbers = --state.readers > 0 ? state.readers_numbers ^ own_number() : 0;
  }
  wake_waiters(lock);
  return 0;
}

int __wrap_pthread_spin_init(pthread_spinlock_t* spin_lock, int is_shared) {
  if (!is_emulated(spin_lock)) return __real_pthread_spin_init(spin_lock, is_shared);
  *spin_lock = kFreeSpinLock;
  return 0;
}

int __wrap_pthread_spin_destroy(pthread_spinlock_t* spin_lock) {
  return is_emulated(spin_lock) ? 0 : __real_pthread_spin_destroy(spin_lock);
}

int __wrap_pthread_spin_lock(pthread_spinlock_t* spin_lock) {
  if (!is_emulated(spin_lock)) return note_real_lock(__real_pthread_spin_lock(spin_lock), 1);
  tickrec_count_call();
  return lock(spin_lock, {"pthread_spin_lock"});
}

int __wrap_pthread_spin_trylock(pthread_spinlock_t* spin_lock) {
  if (!is_emulated(spin_lock)) return note_real_lock(__real_pthread_spin_trylock(spin_lock), 1);
  return lock(spin_lock, kNone);
}

int __wrap_pthread_spin_unlock(pthread_spinlock_t* spin_lock) {
  if (!is_emulated(spin_lock)) return note_real_lock(__real_pthread_spin_unlock(spin_lock), -1);
  *spin_lock = kFreeSpinLock;
  wake_waiters(spin_lock);
  return 0;
}

}  // extern "C"
}  // namespace tickrec::ingame
