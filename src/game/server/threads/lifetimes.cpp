// Starting, ending, joining and cancelling threads. One that starts in an OutsideWorld scope is a
// real one, and libc has it.
#include <unwind.h>

#include <csetjmp>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "game/server/threads/own_values.hpp"
#include "game/server/threads/thread.hpp"

RUNTIMES(pthread_create);
RUNTIMES(pthread_join);
REAL(pthread_detach);
REAL(pthread_self);
REAL(pthread_exit);

namespace tickrec::ingame {

// What pthread_cleanup_push() makes in C: a jump buffer as jumps.S fills it, and room for libc.
struct Cleanup {
  std::array<uint64_t, 6> registers;
  uint64_t stack_pointer;
  uint64_t address;
  uint64_t kind;
  Cleanup* outer;
};
static_assert(sizeof(Cleanup) <= sizeof(__pthread_unwind_buf_t));

namespace {

// glibc's getter would give the machine's default in place of 0.
uint64_t stack_bytes_in(const pthread_attr_t& options) {
  constexpr size_t kOffset = 32;
  uint64_t bytes = 0;
  std::memcpy(&bytes, options.__size + kOffset, sizeof bytes);
  return bytes;
}

[[noreturn]] void end_thread() {
  this_thread().is_exiting = true;
  destroy_own_values();
  for (const Thread* other = first_thread(); other != nullptr; other = other->following()) {
    if (other != &this_thread() && other->state != Thread::State::kFinished) finish_thread();
  }
  std::exit(0);
}

// The unwinder calls this for each frame, before it runs that frame's destructors.
_Unwind_Reason_Code stop_at_cleanups(int, _Unwind_Action actions, _Unwind_Exception_Class,
                                     _Unwind_Exception* exception, _Unwind_Context* frame, void*) {
  Thread& thread = this_thread();
  const bool is_last = (actions & _UA_END_OF_STACK) != 0;
  Cleanup* const cleanup = thread.cleanups;
  const bool is_due = cleanup != nullptr && _Unwind_GetCFA(frame) >= cleanup->stack_pointer;
  if (!is_last && !is_due) return _URC_NO_REASON;
  release_in_world(exception);
  if (cleanup == nullptr) end_thread();
  thread.cleanups = cleanup->outer;
  std::longjmp(reinterpret_cast<__jmp_buf_tag*>(cleanup), 1);  // NOLINT(cert-err52-cpp)
}

[[noreturn]] void unwind() {
  auto* const exception = make_in_world<_Unwind_Exception>();
  exception->exception_cleanup = [](_Unwind_Reason_Code, _Unwind_Exception*) {
    fail_call("a thread caught its own exit or cancellation, and did not throw it again");
  };
  _Unwind_ForcedUnwind(exception, stop_at_cleanups, nullptr);
  fail_call("a thread's stack could not be unwound as it exited");
}

[[noreturn]] void exit_thread(void* result) {
  this_thread().argument_or_result = result;
  this_thread().is_exiting = true;
  unwind();
}

int join(Thread& thread, void** result, int64_t deadline_ns, int error_if_late) {
  if (&thread == &this_thread()) return EDEADLK;
  if (thread.is_detached) return EINVAL;
  while (thread.state != Thread::State::kFinished) {
    if (error_if_late != EBUSY) test_cancel();
    const bool was_woken = wait({.key = &thread,
                                 .deadline_ns = deadline_ns,
                                 .call = "pthread_join",
                                 .holder = thread.number});
    if (!was_woken && thread.state != Thread::State::kFinished) return error_if_late;
  }
  if (result != nullptr) *result = thread.argument_or_result;
  remove_thread(thread);
  return 0;
}

int set_flag(bool& flag, int value, int* old) {
  if (value != 0 && value != 1) return EINVAL;
  const bool was_set = std::exchange(flag, value == 1);
  if (old != nullptr) *old = was_set ? 1 : 0;
  if (this_thread().cancels_anywhere) test_cancel();
  return 0;
}
static_assert(PTHREAD_CANCEL_DISABLE == 1 && PTHREAD_CANCEL_ASYNCHRONOUS == 1);

}  // namespace

Thread& emulated_thread(pthread_t id, const char* call) {
  if (!is_emulated(id)) fail_call("it called %s for a thread that is outside the world", call);
  return *reinterpret_cast<Thread*>(id);
}

void test_cancel() {
  const Thread& thread = this_thread();
  if (is_in_thread() && thread.is_cancelled && !thread.refuses_cancel && !thread.is_exiting)
    exit_thread(PTHREAD_CANCELED);
}

extern "C" {

// Called by switches.S, on the thread's own stack.
[[noreturn]] void tickrec_run_thread() {
  Thread& thread = this_thread();
  thread.argument_or_result = thread.run(std::exchange(thread.argument_or_result, nullptr));
  end_thread();
}

int __wrap_pthread_create(pthread_t* id, const pthread_attr_t* options, void* (*run)(void*),
                          void* argument) {
  constexpr int kMostWaitsForRoom = 20;
  if (!allocates_in_world()) return __runtime_pthread_create(id, options, run, argument);
  take_turn();
  const uint64_t stack_bytes = options != nullptr ? stack_bytes_in(*options) : 0;
  Thread* thread = add_thread(run, argument, stack_bytes);
  // Threads that have not had a turn may be about to end.
  for (int tries = 0; thread == nullptr && tries < kMostWaitsForRoom && is_in_thread(); ++tries) {
    wait({.deadline_ns = now_ns() + 1, .call = "pthread_create", .is_for_lock = true});
    thread = add_thread(run, argument, stack_bytes);
  }
  if (thread == nullptr) return EAGAIN;
  thread->signals.blocked = this_thread().signals.blocked;
  int detach_state = PTHREAD_CREATE_JOINABLE;
  if (options != nullptr) pthread_attr_getdetachstate(options, &detach_state);
  thread->is_detached = detach_state == PTHREAD_CREATE_DETACHED;
  *id = reinterpret_cast<pthread_t>(thread);
  return 0;
}

int __wrap_pthread_attr_getstacksize(const pthread_attr_t* options, size_t* bytes) {
  *bytes = stack_bytes_in(*options) != 0 ? stack_bytes_in(*options) : kStackBytes;
  return 0;
}

pthread_t __wrap_pthread_self() {
  return is_in_call() ? reinterpret_cast<pthread_t>(&this_thread()) : __real_pthread_self();
}

int __wrap_pthread_equal(pthread_t one, pthread_t other) { return one == other ? 1 : 0; }

[[noreturn]] void __wrap_pthread_exit(void* result) {
  if (!is_in_call()) __real_pthread_exit(result);
  if (!is_in_thread()) fail_call("it called pthread_exit where no thread can end");
  exit_thread(result);
}

int __wrap_pthread_join(pthread_t id, void** result) {
  if (!is_emulated(id)) return __runtime_pthread_join(id, result);
  return join(emulated_thread(id, "pthread_join"), result, kNever, 0);
}

int __wrap_pthread_tryjoin_np(pthread_t id, void** result) {
  return join(emulated_thread(id, "pthread_tryjoin_np"), result, 0, EBUSY);
}

int __wrap_pthread_clockjoin_np(pthread_t id, void** result, clockid_t clock, const timespec* end) {
  if (!can_time_waits(clock) || !is_valid(end)) return EINVAL;
  return join(emulated_thread(id, "pthread_timedjoin_np"), result, deadline_of(clock, end),
              ETIMEDOUT);
}

int __wrap_pthread_timedjoin_np(pthread_t id, void** result, const timespec* end) {
  return __wrap_pthread_clockjoin_np(id, result, CLOCK_REALTIME, end);
}

int __wrap_pthread_detach(pthread_t id) {
  if (!is_emulated(id)) return __real_pthread_detach(id);
  Thread& thread = emulated_thread(id, "pthread_detach");
  if (std::exchange(thread.is_detached, true)) return EINVAL;
  if (thread.state == Thread::State::kFinished) remove_thread(thread);
  return 0;
}

// One that asked to be cancelled anywhere is still cancelled only where it waits.
int __wrap_pthread_cancel(pthread_t id) {
  Thread& thread = emulated_thread(id, "pthread_cancel");
  thread.is_cancelled = true;
  if (!thread.refuses_cancel && !thread.waits_for_lock) wake_thread(thread);
  if (this_thread().cancels_anywhere) test_cancel();
  return 0;
}

// A server cannot fork. pthread_atfork() calls this.
int __wrap___register_atfork(void (*)(), void (*)(), void (*)(), void*) { return 0; }

void __wrap_pthread_testcancel() { test_cancel(); }

int __wrap_pthread_setcancelstate(int state, int* old) {
  bool unused = false;  // Nothing can cancel a thread that is outside the world.
  return set_flag(is_in_thread() ? this_thread().refuses_cancel : unused, state, old);
}

int __wrap_pthread_setcanceltype(int type, int* old) {
  bool unused = false;
  return set_flag(is_in_thread() ? this_thread().cancels_anywhere : unused, type, old);
}

void __wrap___pthread_register_cancel(Cleanup* cleanup) {
  if (is_in_thread()) cleanup->outer = std::exchange(this_thread().cleanups, cleanup);
}

void __wrap___pthread_unregister_cancel(const Cleanup* cleanup) {
  if (is_in_thread()) this_thread().cleanups = cleanup->outer;
}

[[noreturn]] void __wrap___pthread_unwind_next(Cleanup*) { unwind(); }

}  // extern "C"
}  // namespace tickrec::ingame
