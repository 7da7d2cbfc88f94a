// <threads.h>, on the stand-ins for <pthread.h>. glibc lays the two sets of types out alike.
#include <sched.h>
#include <threads.h>

#include <cstdlib>

#include "game/server/threads/thread.hpp"

namespace tickrec::ingame {
namespace {

int result_of(int error) {
  switch (error) {
    case 0:
      return thrd_success;
    case EBUSY:
      return thrd_busy;
    case ETIMEDOUT:
      return thrd_timedout;
    case ENOMEM:
      return thrd_nomem;
    default:
      return thrd_error;
  }
}

pthread_mutex_t* posix(mtx_t* mutex) { return reinterpret_cast<pthread_mutex_t*>(mutex); }
pthread_cond_t* posix(cnd_t* condition) { return reinterpret_cast<pthread_cond_t*>(condition); }

struct Start {
  thrd_start_t run;
  void* argument;
};

void* run_thread(void* memory) {
  const Start start = *static_cast<Start*>(memory);
  std::free(memory);
  return reinterpret_cast<void*>(intptr_t{start.run(start.argument)});
}

}  // namespace

extern "C" {

int __wrap_thrd_create(thrd_t* id, thrd_start_t run, void* argument) {
  auto* const start = static_cast<Start*>(std::malloc(sizeof(Start)));
  if (start == nullptr) return thrd_nomem;
  *start = {run, argument};
  const int error = pthread_create(id, nullptr, run_thread, start);
  if (error != 0) std::free(start);
  return result_of(error);
}

int __wrap_thrd_join(thrd_t id, int* result) {
  void* given = nullptr;
  const int error = pthread_join(id, &given);
  if (result != nullptr) *result = static_cast<int>(reinterpret_cast<intptr_t>(given));
  return result_of(error);
}

void __wrap_thrd_exit(int result) { pthread_exit(reinterpret_cast<void*>(intptr_t{result})); }
int __wrap_thrd_detach(thrd_t id) { return result_of(pthread_detach(id)); }
thrd_t __wrap_thrd_current() { return pthread_self(); }
int __wrap_thrd_equal(thrd_t one, thrd_t other) { return one == other ? 1 : 0; }
void __wrap_thrd_yield() { sched_yield(); }
int __wrap_thrd_sleep(const timespec* time, timespec* left) { return 2 * nanosleep(time, left); }
void __wrap_call_once(once_flag* once, void (*routine)()) {
  pthread_once(reinterpret_cast<pthread_once_t*>(once), routine);
}

int __wrap_mtx_init(mtx_t* mutex, int kind) {
  *posix(mutex) = PTHREAD_MUTEX_INITIALIZER;
  if ((kind & mtx_recursive) != 0) *posix(mutex) = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
  return thrd_success;
}

void __wrap_mtx_destroy(mtx_t*) {}
int __wrap_mtx_lock(mtx_t* mutex) { return result_of(pthread_mutex_lock(posix(mutex))); }
int __wrap_mtx_trylock(mtx_t* mutex) { return result_of(pthread_mutex_trylock(posix(mutex))); }
int __wrap_mtx_unlock(mtx_t* mutex) { return result_of(pthread_mutex_unlock(posix(mutex))); }
int __wrap_mtx_timedlock(mtx_t* mutex, const timespec* end) {
  return result_of(pthread_mutex_timedlock(posix(mutex), end));
}

int __wrap_cnd_init(cnd_t* event) { return result_of(pthread_cond_init(posix(event), nullptr)); }
void __wrap_cnd_destroy(cnd_t*) {}
int __wrap_cnd_signal(cnd_t* event) { return result_of(pthread_cond_signal(posix(event))); }
int __wrap_cnd_broadcast(cnd_t* event) { return result_of(pthread_cond_broadcast(posix(event))); }
int __wrap_cnd_wait(cnd_t* event, mtx_t* mutex) {
  return result_of(pthread_cond_wait(posix(event), posix(mutex)));
}
int __wrap_cnd_timedwait(cnd_t* event, mtx_t* mutex, const timespec* end) {
  return result_of(pthread_cond_timedwait(posix(event), posix(mutex), end));
}

int __wrap_tss_create(tss_t* key, tss_dtor_t destroy) {
  return result_of(pthread_key_create(key, destroy));
}
void __wrap_tss_delete(tss_t key) { pthread_key_delete(key); }
void* __wrap_tss_get(tss_t key) { return pthread_getspecific(key); }
int __wrap_tss_set(tss_t key, void* value) { return result_of(pthread_setspecific(key, value)); }

}  // extern "C"
}  // namespace tickrec::ingame
