#pragma once

#include "base/error.hpp"
#include "os/signal.hpp"
#include "os/task.hpp"

namespace tickrec::os {

// Lets a few tasks run at a time, and a bounded number wait.
class Turnstile {
 public:
  // `too_busy` is the text of the failure.
  Turnstile(Loop& loop, const char* too_busy, size_t most_running, size_t most_waiting)
      : too_busy_(too_busy),
        most_running_(most_running),
        most_waiting_(most_waiting),
        freed_(loop) {}

  size_t running() const { return running_; }

  // Throws kUnavailable if too many are waiting.
  template <typename T>
  Task<T> pass(Task<T> task) {
    if (waiting_ >= most_waiting_) throw Error(Cause::kUnavailable, too_busy_);
    while (running_ >= most_running_) {
      const Counted waiting{waiting_};
      co_await freed_.wait();
    }
    const Counted running{running_, &freed_};
    co_return co_await task;
  }

 private:
  struct Counted {
    explicit Counted(size_t& count, Signal* ended = nullptr) : count(++count), ended(ended) {}
    Counted(const Counted&) = delete;
    ~Counted() {
      --count;
      if (ended != nullptr) ended->notify();
    }
    size_t& count;
    Signal* ended;
  };

  const char* too_busy_;
  size_t most_running_;
  size_t most_waiting_;
  size_t running_ = 0;
  size_t waiting_ = 0;
  Signal freed_;
};

}  // namespace tickrec::os
