// A thread's name, id, priority and cores. Only a low priority changes how it runs.
#include <sched.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <cstring>

#include "game/server/threads/thread.hpp"

RUNTIMES(gettid);
REAL(prctl);
REAL(pthread_setname_np);

namespace tickrec::ingame {
namespace {

constexpr pid_t kMostRealIds = 1 << 22;

bool is_real_time(int policy) { return policy == SCHED_FIFO || policy == SCHED_RR; }
bool is_policy(int policy) {
  return is_real_time(policy) || policy == SCHED_OTHER || policy == SCHED_BATCH ||
         policy == SCHED_IDLE;
}

void set_name(Thread& thread, const char* name) {
  std::strncpy(thread.name, name, sizeof thread.name - 1);
}

}  // namespace

extern "C" {

pid_t __wrap_gettid() {
  if (!is_in_thread()) return __runtime_gettid();
  const auto number = static_cast<pid_t>(this_thread().number);
  return number == 1 ? getpid() : kMostRealIds + number;
}

int __wrap_pthread_setname_np(pthread_t id, const char* name) {
  if (!is_emulated(id)) return __real_pthread_setname_np(id, name);
  if (std::strlen(name) >= sizeof Thread::name) return ERANGE;
  set_name(emulated_thread(id, "pthread_setname_np"), name);
  return 0;
}

int __wrap_pthread_getname_np(pthread_t id, char* name, size_t room) {
  if (room < sizeof Thread::name) return ERANGE;
  std::memcpy(name, emulated_thread(id, "pthread_getname_np").name, sizeof Thread::name);
  return 0;
}

// Its callers pass the arguments of a variadic function just as they would these.
int __wrap_prctl(int option, char* first, uint64_t second, uint64_t third, uint64_t fourth) {
  if (!must_be_reproducible()) return __real_prctl(option, first, second, third, fourth);
  switch (option) {
    case PR_SET_NAME:
      set_name(this_thread(), first);
      return 0;
    case PR_GET_NAME:
      std::memcpy(first, this_thread().name, sizeof Thread::name);
      return 0;
    case PR_SET_DUMPABLE:  // These are for the room to choose.
    case PR_SET_PDEATHSIG:
    case PR_SET_PTRACER:
    case PR_SET_TIMERSLACK:
      return 0;
    default:
      fail_call("it called prctl with option %d, which a server cannot use", option);
  }
}

int __wrap_sched_get_priority_min(int policy) {
  if (!is_policy(policy)) return with_errno(EINVAL);
  return is_real_time(policy) ? 1 : 0;
}

int __wrap_sched_get_priority_max(int policy) {
  return is_real_time(policy) ? 99 : __wrap_sched_get_priority_min(policy);
}

int __wrap_pthread_setschedparam(pthread_t id, int policy, const sched_param* settings) {
  Thread& thread = emulated_thread(id, "pthread_setschedparam");
  if (!is_policy(policy) || settings->sched_priority < __wrap_sched_get_priority_min(policy) ||
      settings->sched_priority > __wrap_sched_get_priority_max(policy))
    return EINVAL;
  if (thread.policy != policy)
    thread.is_always_background = policy == SCHED_BATCH || policy == SCHED_IDLE;
  thread.policy = policy;
  thread.priority = settings->sched_priority;
  return 0;
}

int __wrap_pthread_getschedparam(pthread_t id, int* policy, sched_param* settings) {
  const Thread& thread = emulated_thread(id, "pthread_getschedparam");
  *policy = thread.policy;
  settings->sched_priority = thread.priority;
  return 0;
}

// All threads share the room's core, wherever they ask to be.
int __wrap_sched_setaffinity(pid_t, size_t, const cpu_set_t*) { return 0; }
int __wrap_pthread_setaffinity_np(pthread_t, size_t, const cpu_set_t*) { return 0; }

int __wrap_sched_getaffinity(pid_t, size_t bytes, cpu_set_t* cores) {
  CPU_ZERO_S(bytes, cores);
  for (int64_t core = sysconf(_SC_NPROCESSORS_ONLN); core-- > 0;) CPU_SET_S(core, bytes, cores);
  return 0;
}

int __wrap_pthread_getaffinity_np(pthread_t, size_t bytes, cpu_set_t* cores) {
  return __wrap_sched_getaffinity(0, bytes, cores);
}

int __wrap_sched_getcpu() { return 0; }

}  // extern "C"
}  // namespace tickrec::ingame
