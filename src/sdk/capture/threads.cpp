#include "sdk/capture/threads.hpp"

#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <csignal>
#include <memory>
#include <tuple>
#include <utility>

#include "base/priority.hpp"
#include "base/quota_pacer.hpp"
#include "sdk/capture/mapping.hpp"

namespace tickrec::capture {
namespace {

// Since Linux 6.12, a thread that asks for long time slices gives way at once to any that wakes,
// and still gets its full share. Work that must be done by the next step keeps the usual ones, or
// it would queue behind every uplink and re-run. Failure only loses these preferences.
void become_background(int niceness) {
  set_scheduling(SCHED_BATCH, nice(0) + niceness, std::chrono::milliseconds(niceness > 0 ? 5 : 0));
}

class SignalStack {
 public:
  SignalStack() {
    const stack_t stack{.ss_sp = memory_->bytes().data(), .ss_size = memory_->bytes().size()};
    if (sigaltstack(&stack, nullptr) != 0) fail_errno("set up a stack for signals");
  }
  ~SignalStack() {
    const stack_t none{.ss_flags = SS_DISABLE};
    // It fails if a handler has called exit(), and is still running on this.
    if (sigaltstack(&none, nullptr) != 0) std::ignore = memory_.release();
  }

 private:
  std::unique_ptr<Mapping> memory_ = std::make_unique<Mapping>(64 * kPageBytes);
};

Duration time_on(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

Duration thread_cpu_time() { return time_on(CLOCK_THREAD_CPUTIME_ID); }
Duration process_cpu_time() { return time_on(CLOCK_PROCESS_CPUTIME_ID); }

unsigned usable_processors() { return tickrec::usable_processors(); }

std::jthread start_thread(const char* name, std::function<void(std::stop_token)> work) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::jthread thread([name, work = std::move(work)](std::stop_token stop) {
    pthread_setname_np(pthread_self(), name);
    pace_this_thread();
    work(std::move(stop));
  });
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return thread;
}

std::jthread start_background_thread(const char* name, int niceness,
                                     std::function<void(std::stop_token)> work) {
  return start_thread(name, [niceness, work = std::move(work)](std::stop_token stop) {
    become_background(niceness);
    work(std::move(stop));
  });
}

void ensure_signal_stack() {
  stack_t current{};
  if (sigaltstack(nullptr, &current) == 0 && (current.ss_flags & SS_DISABLE) == 0) return;
  thread_local const SignalStack stack;
}

bool is_on_signal_stack() {
  stack_t current{};
  return sigaltstack(nullptr, &current) == 0 && (current.ss_flags & SS_ONSTACK) != 0;
}

uint64_t thread_number() {
  static std::atomic<uint64_t> last = 0;
  thread_local const uint64_t own = ++last;
  return own;
}

void Bell::ring() {
  ++count_;
  syscall(SYS_futex, &count_, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
}

void Bell::wait(uint32_t seen, Duration timeout) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec limit{seconds.count(), std::chrono::nanoseconds(timeout - seconds).count()};
  syscall(SYS_futex, &count_, FUTEX_WAIT, seen, &limit, nullptr, 0);
}

bool Bell::wait_until(const std::function<bool()>& condition, Duration patience) {
  for (const Clock::time_point end = Clock::now() + patience;;) {
    const uint32_t seen = count();
    if (condition()) return true;
    const Clock::time_point now = Clock::now();
    if (now >= end) return false;
    wait(seen, end - now);
  }
}

Errand::Errand(const char* name, std::function<void()> work, int niceness, Bell* bell)
    : bell_(bell != nullptr ? *bell : own_bell_),
      thread_(start_background_thread(name, niceness,
                                      [this, work = std::move(work)](const std::stop_token& stop) {
                                        for (uint32_t served = 0;; bell_.wait(served)) {
                                          const uint32_t asked = bell_.count();
                                          if (stop.stop_requested()) return;
                                          if (std::exchange(served, asked) != asked) work();
                                        }
                                      })) {}

Errand::~Errand() {
  thread_.request_stop();
  bell_.ring();
}

}  // namespace tickrec::capture
