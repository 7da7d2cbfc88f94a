#pragma once

#include <deque>
#include <list>
#include <optional>

#include "os/signal.hpp"
#include "os/task.hpp"

namespace tickrec::os {

// Owns tasks that run side by side. Destroying it cancels them, so declare it after everything that
// they use, and never destroy it from one of them. An exception that leaves a task stops the loop,
// and with it the process.
class Scope {
 public:
  explicit Scope(Loop& loop) : loop_(loop), emptied_(loop) {}
  ~Scope() { cancel(); }

  // The task starts from the loop, after the caller next waits.
  void spawn(Task<> task);
  void cancel();
  Task<> join();
  size_t size() const { return running_.size(); }

 private:
  struct Running {
    std::optional<Task<>> task;
    Timer next;  // Starts the task, and later removes it.
  };
  Task<> run(Task<> task, std::list<Running>::iterator place);

  Loop& loop_;
  Signal emptied_;
  std::list<Running> running_;
};

// Runs tasks side by side and hands back their outcomes as they finish. Destroying it cancels the
// rest.
//
//   Group<Address, Reply> calls(loop);
//   for (const Address& to : recorders) calls.add(to, ask(to));
//   while (auto finished = co_await calls.next(deadline)) use(finished->key, finished->outcome);
template <typename Key, typename T = void>
class Group {
 public:
  struct Finished {
    Key key;
    Outcome<T> outcome;
  };

  explicit Group(Loop& loop) : changed_(loop), scope_(loop) {}

  void add(Key key, Task<T> task) {
    ++pending_;
    scope_.spawn(run(std::move(key), std::move(task)));
  }
  // Nothing, if no task is pending or the deadline comes first.
  Task<std::optional<Finished>> next(Time deadline = kNever) {
    if (pending_ > 0 && finished_.empty()) co_await changed_.wait_until(deadline);
    if (finished_.empty()) co_return std::nullopt;
    Finished first = std::move(finished_.front());
    finished_.pop_front();
    --pending_;
    co_return first;
  }
  // Tasks that were added and that next() has not yet returned.
  size_t pending() const { return pending_; }

 private:
  Task<> run(Key key, Task<T> task) {
    Outcome<T> outcome = co_await attempt(std::move(task));
    finished_.push_back({std::move(key), std::move(outcome)});
    changed_.notify();
  }

  size_t pending_ = 0;
  std::deque<Finished> finished_;
  Signal changed_;
  Scope scope_;
};

}  // namespace tickrec::os
