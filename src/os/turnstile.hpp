#pragma once

#include <map>

#include "base/error.hpp"
#include "os/signal.hpp"
#include "os/task.hpp"

namespace tickrec::os {

// Lets a few tasks run at a time, and a bounded number wait in line.
class Turnstile {
 public:
  // `too_busy` is the text of the failure.
  Turnstile(Loop& loop, const char* too_busy, size_t most_running, size_t most_waiting)
      : loop_(loop),
        too_busy_(too_busy),
        most_running_(most_running),
        most_waiting_(most_waiting) {}

  size_t running() const { return running_; }

  // If the task must wait, it stands in line as if it had come `deference` later. So others may
  // pass it for that long, and no longer. Throws kUnavailable if too many are waiting, or if
  // `deadline` comes first.
  template <typename T>
  Task<T> pass(Task<T> task, Duration deference = {}, Time deadline = kNever) {
    if (line_.size() >= most_waiting_) throw Error(Cause::kUnavailable, too_busy_);
    if (is_full() || !line_.empty()) {
      Waiting waiting(*this, loop_.now() + deference);
      while (is_full() || line_.begin() != waiting.place) {
        co_await waiting.called.wait_until(deadline);
        if (loop_.now() >= deadline) throw Error(Cause::kUnavailable, too_busy_);
      }
    }
    const Running running(*this);
    co_return co_await task;
  }

 private:
  using Line = std::multimap<Time, Signal*>;

  struct Waiting {
    Waiting(Turnstile& at, Time since)
        : at(at), called(at.loop_), place(at.line_.emplace(since, &called)) {}
    ~Waiting() {
      at.line_.erase(place);
      at.call_next();
    }
    Turnstile& at;
    Signal called;
    Line::iterator place;
  };

  struct Running {
    explicit Running(Turnstile& at) : at(at) { ++at.running_; }
    Running(const Running&) = delete;
    ~Running() {
      --at.running_;
      at.call_next();
    }
    Turnstile& at;
  };

  bool is_full() const { return running_ >= most_running_; }
  void call_next() {
    if (!is_full() && !line_.empty()) line_.begin()->second->notify();
  }

  Loop& loop_;
  const char* too_busy_;
  size_t most_running_;
  size_t most_waiting_;
  size_t running_ = 0;
  Line line_;
};

}  // namespace tickrec::os
