#include "game/server/threads/deadlocks.hpp"

#include <cstdio>
#include <cstring>

#include "game/runtime/thread_slices.hpp"
#include "game/server/threads/thread.hpp"

namespace tickrec::ingame {
namespace {

// glibc lets any thread unlock a plain mutex, and a signal's handler may post a semaphore. So a
// wait that seems hopeless gets some time.
constexpr int64_t kPatienceNs = 2 * kSecondNs;

bool is_stuck(const Thread& thread) {
  return thread.state == Thread::State::kWaiting && thread.deadline_ns == kNever &&
         thread.waker == Waker::kThread && now_ns() - thread.waiting_since_ns >= kPatienceNs;
}

bool is_in_cycle(const Thread& thread) {
  const Thread* next = &thread;
  for (uint32_t hops = 0; hops < kMostThreads && next != nullptr && is_stuck(*next); ++hops) {
    next = next->waits_for != 0 ? thread_numbered(next->waits_for) : nullptr;
    if (next == &thread) return true;
  }
  return false;
}

class Report {
 public:
  void add(const Thread& thread) {
    if (text_[0] != '\0') append("%s", "; ");
    name(thread);
    append(" waits in %s", thread.waits_in);
    if (thread.waits_for == 0) return;
    const Thread* const holder = thread_numbered(thread.waits_for);
    if (holder == nullptr || holder->state == Thread::State::kFinished)
      return append(" for thread %u, which has ended", thread.waits_for);
    append("%s", " for ");
    name(*holder);
  }

  [[noreturn]] void fail() const { fail_call("%s: %s", kDeadlockFailure, text_); }

 private:
  void name(const Thread& thread) {
    append("thread %u", thread.number);
    if (thread.name[0] != '\0') append(" \"%s\"", thread.name);
  }

  void append(const char* format, auto value) {
    const size_t used = std::strlen(text_);
    std::snprintf(text_ + used, sizeof text_ - used, format, value);
  }

  char text_[sizeof Exchange::failure] = {};
};

}  // namespace

void fail_if_deadlocked() {
  bool are_all_stuck = true;
  const Thread* any_stuck = nullptr;
  for (const Thread* thread = first_thread(); thread != nullptr; thread = thread->following()) {
    if (!is_stuck(*thread)) {
      are_all_stuck &= thread->state == Thread::State::kFinished;
      continue;
    }
    any_stuck = thread;
    if (!is_in_cycle(*thread)) continue;
    Report report;
    const Thread* member = thread;
    do {
      report.add(*member);
      member = thread_numbered(member->waits_for);
    } while (member != thread);
    report.fail();
  }
  if (any_stuck == nullptr || !are_all_stuck) return;
  Report report;
  for (const Thread* thread = first_thread(); thread != nullptr; thread = thread->following()) {
    if (is_stuck(*thread)) report.add(*thread);
  }
  report.fail();
}

}  // namespace tickrec::ingame
