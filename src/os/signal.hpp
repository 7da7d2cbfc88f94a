#pragma once

#include <coroutine>
#include <list>

#include "os/loop.hpp"

namespace tickrec::os {

// A condition variable for tasks. Waiters resume from the loop, never inside notify(), and must
// look at their condition again:  while (!ready) co_await changed.wait();
class Signal {
 public:
  class [[nodiscard]] Wait {
   public:
    Wait(Loop& loop, Signal* signal, Time deadline)
        : loop_(loop), signal_(signal), deadline_(deadline) {}
    Wait(const Wait&) = delete;
    ~Wait() { stop_listening(); }

    bool await_ready() const { return false; }
    void await_suspend(std::coroutine_handle<> task);
    // False if the deadline came first.
    bool await_resume() {
      stop_listening();
      return notified_;
    }

   private:
    friend class Signal;
    void stop_listening();

    Loop& loop_;
    Signal* signal_;
    Time deadline_;
    std::coroutine_handle<> task_;
    std::list<Wait*>::iterator place_;
    bool listening_ = false;
    bool notified_ = false;
    Timer timer_;
  };

  explicit Signal(Loop& loop) : loop_(loop) {}
  Signal(const Signal&) = delete;
  ~Signal();

  Wait wait() { return wait_until(kNever); }
  Wait wait_until(Time deadline) { return {loop_, this, deadline}; }
  Wait wait_for(Duration timeout) { return wait_until(loop_.now() + timeout); }
  // Wakes everything that waits now. It is not remembered.
  void notify();

 private:
  Loop& loop_;
  std::list<Wait*> waiters_;
};

inline Signal::Wait sleep_until(Loop& loop, Time time) { return {loop, nullptr, time}; }
inline Signal::Wait sleep(Loop& loop, Duration time) { return {loop, nullptr, loop.now() + time}; }
// Lets other tasks and the network have a turn.
inline Signal::Wait yield(Loop& loop) { return sleep(loop, Duration::zero()); }

}  // namespace tickrec::os
