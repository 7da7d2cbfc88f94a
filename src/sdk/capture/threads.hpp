#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <thread>

// The little that capture needs from the scheduler and from signals.
namespace tickrec::capture {

using Clock = std::chrono::steady_clock;
using Duration = Clock::duration;

// The processor time that this thread has used.
Duration thread_cpu_time();
Duration process_cpu_time();

// An amount of this thread's processor time. Being preempted uses none of it, so a light step on a
// busy machine still gets its hash.
class Deadline {
 public:
  // Never passes.
  Deadline() = default;
  explicit Deadline(Duration from_now)
      : earliest_(Clock::now() + from_now), end_(thread_cpu_time() + from_now) {}

  bool passed() const { return Clock::now() >= earliest_ && thread_cpu_time() >= end_; }
  Duration left() const {
    const Clock::time_point now = Clock::now();
    return now < earliest_ ? earliest_ - now : end_ - thread_cpu_time();
  }

 private:
  // Reading the wall clock takes no system call, and none of the scheduler's locks.
  Clock::time_point earliest_ = Clock::time_point::max();
  Duration end_ = Duration::max();
};

// How many processors this thread may run on.
unsigned usable_processors();

// Starts a thread that takes none of the signals meant for the studio's own.
std::jthread start_thread(const char* name, std::function<void(std::stop_token)> work);
// The same, and it never preempts another when it wakes. With a `niceness` above zero it gets less
// of a busy processor, and gives way at once to any thread that wakes.
std::jthread start_background_thread(const char* name, int niceness,
                                     std::function<void(std::stop_token)> work);

// Gives this thread a stack for signal handlers, unless it has one. A handler must never run on the
// game's stack, where what it left behind could find its way into the world.
void ensure_signal_stack();
bool is_on_signal_stack();

// Never 0, and never that of another thread. A new thread may get an ended one's std::thread::id.
uint64_t thread_number();

// A counter that threads of any process can sleep on. Ringing takes no lock. Zero is a valid start.
class Bell {
 public:
  uint32_t count() const { return count_; }
  void ring();
  // Returns once count() differs from `seen`, or after `timeout`, or spuriously.
  void wait(uint32_t seen, Duration timeout = std::chrono::hours(1));
  // Looks at `condition` after each ring, and returns whether it held within `patience`.
  bool wait_until(const std::function<bool()>& condition, Duration patience);

 private:
  std::atomic<uint32_t> count_{};
};

// Work that the tick thread leaves to a background thread, because the kernel may stall it.
class Errand {
 public:
  // With a `bell`, any process that rings it asks for the work.
  Errand(const char* name, std::function<void()> work, int niceness = 0, Bell* bell = nullptr);
  ~Errand();

  // The work runs at least once from now on. Never waits.
  void ask() { bell_.ring(); }

 private:
  Bell own_bell_;
  Bell& bell_;
  std::jthread thread_;
};

}  // namespace tickrec::capture
