#pragma once

#include <string>

#include "os/signal.hpp"
#include "os/task.hpp"

namespace tickrec::recorder {

// Lets a few tasks run at a time, and a bounded number wait.
class Turnstile {
 public:
  // `work` completes "too busy with ...".
  Turnstile(os::Loop& loop, const char* work, size_t most_running, size_t most_waiting)
      : work_(work), most_running_(most_running), most_waiting_(most_waiting), freed_(loop) {}

  // Throws kUnavailable if too many are waiting.
  template <typename T>
  os::Task<T> pass(os::Task<T> task) {
    if (waiting_ >= most_waiting_) {
      fail(Cause::kUnavailable, "the recorder is too busy with {}; try again", work_);
    }
    while (running_ >= most_running_) {
      const Counted waiting{waiting_};
      co_await freed_.wait();
    }
    const Counted running{running_, &freed_};
    co_return co_await task;
  }

 private:
  struct Counted {
    explicit Counted(size_t& count, os::Signal* ended = nullptr) : count(++count), ended(ended) {}
    Counted(const Counted&) = delete;
    ~Counted() {
      --count;
      if (ended != nullptr) ended->notify();
    }
    size_t& count;
    os::Signal* ended;
  };

  const char* work_;
  size_t most_running_;
  size_t most_waiting_;
  size_t running_ = 0;
  size_t waiting_ = 0;
  os::Signal freed_;
};

}  // namespace tickrec::recorder
