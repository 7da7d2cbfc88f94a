// libc writes a thread's id into a mutex that it holds, and a world may keep one locked from step
// to step. So between libc's calls, the world has one fixed id for whichever thread plays it.
#include <pthread.h>

#include "game/runtime/condition_layout.hpp"
#include "game/runtime/lock_owners.hpp"
#include "game/runtime/process.hpp"

REAL(pthread_mutex_lock);
REAL(pthread_mutex_trylock);
REAL(pthread_mutex_timedlock);
REAL(pthread_mutex_clocklock);
REAL(pthread_mutex_unlock);
REAL(pthread_cond_destroy);
REAL(pthread_cond_wait);
REAL(pthread_cond_timedwait);
REAL(pthread_cond_clockwait);
REAL(pthread_rwlock_rdlock);
REAL(pthread_rwlock_wrlock);
REAL(pthread_rwlock_trywrlock);
REAL(pthread_rwlock_timedwrlock);
REAL(pthread_rwlock_clockwrlock);
REAL(pthread_rwlock_unlock);

namespace tickrec::ingame {
namespace {

constexpr int kPlayer = 1 << 30;  // Above any thread's.

// It takes no system call.
int own_id() {
  pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  __real_pthread_mutex_lock(&mutex);
  const int id = owner_of(&mutex);
  __real_pthread_mutex_unlock(&mutex);
  return id;
}

template <typename Call>
int with_real_owner(auto* lock, Call call) {
  if (!is_in_world(lock) || !is_in_call()) return call();
  take_turn();
  static struct {
    int* owner;
    Call* call;
    int result;
  } pending;
  pending = {&owner_of(lock), &call, 0};
  run_aside([](int) {
    const int id = own_id();
    if (*pending.owner == kPlayer) *pending.owner = id;
    pending.result = (*pending.call)();
    if (*pending.owner == id) *pending.owner = kPlayer;
  });
  return pending.result;
}

// libc never looks at the owner of a plain mutex that is held, so the usual calls need no detour.
template <int (*call)(pthread_mutex_t*), bool takes_it>
int with_any_owner(pthread_mutex_t* lock) {
  if (!is_in_world(lock) || !is_in_call()) return call(lock);
  take_turn();
  if (lock->__data.__kind != PTHREAD_MUTEX_NORMAL)
    return with_real_owner(lock, [=] { return call(lock); });
  const int result = call(lock);
  if (takes_it && result == 0) owner_of(lock) = kPlayer;
  return result;
}

}  // namespace

extern "C" int __wrap_pthread_mutex_lock(pthread_mutex_t* lock) {
  return with_any_owner<__real_pthread_mutex_lock, true>(lock);
}

extern "C" int __wrap_pthread_mutex_trylock(pthread_mutex_t* lock) {
  return with_any_owner<__real_pthread_mutex_trylock, true>(lock);
}

extern "C" int __wrap_pthread_mutex_unlock(pthread_mutex_t* lock) {
  return with_any_owner<__real_pthread_mutex_unlock, false>(lock);
}

extern "C" int __wrap_pthread_cond_destroy(pthread_cond_t* event) {
  if (!is_in_world(event) || !is_in_call()) return __real_pthread_cond_destroy(event);
  take_turn();
  const int error = __real_pthread_cond_destroy(event);
  if (error == 0) *reinterpret_cast<Condition*>(event) = {{}, Condition::kIsDestroyed, {}};
  return error;
}

#define KEEP_OWNER(name, parameters, ...)                                     \
  extern "C" int __wrap_##name parameters {                                   \
    return with_real_owner(lock, [=] { return __real_##name(__VA_ARGS__); }); \
  }

KEEP_OWNER(pthread_mutex_timedlock, (pthread_mutex_t * lock, const timespec* end), lock, end)
KEEP_OWNER(pthread_mutex_clocklock, (pthread_mutex_t * lock, clockid_t clock, const timespec* end),
           lock, clock, end)
KEEP_OWNER(pthread_cond_wait, (pthread_cond_t * event, pthread_mutex_t* lock), event, lock)
KEEP_OWNER(pthread_cond_timedwait,
           (pthread_cond_t * event, pthread_mutex_t* lock, const timespec* end), event, lock, end)
KEEP_OWNER(pthread_cond_clockwait,
           (pthread_cond_t * event, pthread_mutex_t* lock, clockid_t clock, const timespec* end),
           event, lock, clock, end)
KEEP_OWNER(pthread_rwlock_rdlock, (pthread_rwlock_t * lock), lock)
KEEP_OWNER(pthread_rwlock_wrlock, (pthread_rwlock_t * lock), lock)
KEEP_OWNER(pthread_rwlock_trywrlock, (pthread_rwlock_t * lock), lock)
KEEP_OWNER(pthread_rwlock_timedwrlock, (pthread_rwlock_t * lock, const timespec* end), lock, end)
KEEP_OWNER(pthread_rwlock_clockwrlock,
           (pthread_rwlock_t * lock, clockid_t clock, const timespec* end), lock, clock, end)
KEEP_OWNER(pthread_rwlock_unlock, (pthread_rwlock_t * lock), lock)

}  // namespace tickrec::ingame
