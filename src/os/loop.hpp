#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <utility>

namespace tickrec::os {

using Duration = std::chrono::steady_clock::duration;
using Time = std::chrono::steady_clock::time_point;  // Means nothing to another process.
constexpr Time kNever = Time::max();

class Loop;

// A callback that is waiting for its time. Destroying it cancels the callback.
class [[nodiscard]] Timer {
 public:
  Timer() = default;
  Timer(Timer&& other) noexcept
      : loop_(std::exchange(other.loop_, nullptr)), key_(std::move(other.key_)) {}
  Timer& operator=(Timer other) noexcept;
  ~Timer();

 private:
  friend class Loop;
  using Key = std::pair<Time, uint64_t>;
  Timer(Loop& loop, Key key) : loop_(&loop), key_(std::move(key)) {}

  Loop* loop_ = nullptr;
  Key key_;
};

// One process's clock and its single thread of callbacks. They run in order of time, then of
// scheduling. It must outlive every Timer and Task that uses it.
class Loop {
 public:
  virtual ~Loop();

  virtual Time now() const = 0;
  // For labels and expiry dates alone: machines' calendars need not agree.
  virtual int64_t unix_ms() const = 0;
  // How long the machine has slept since it booted. The calendar counts that, and now() does not.
  virtual Duration time_asleep() const { return {}; }
  // Runs `work` on another thread, then `done` on this one. Use os::offload.
  virtual void run_elsewhere(std::function<void()> work, std::function<void()> done) = 0;

  // How late callbacks have run just now, for want of a core or behind others: a peak that fades.
  Duration lag() const;
  // Something else has waited as long for this loop.
  void note_lag(Duration lag);

  Timer at(Time time, std::function<void()> callback);
  Timer after(Duration delay, std::function<void()> callback) {
    return at(now() + delay, std::move(callback));
  }
  // Runs `callback` soon. It cannot be cancelled, so it must own what it uses.
  void post(std::function<void()> callback);

 protected:
  // Runs the callbacks that were due when it was called.
  void run_due();
  // For a loop that is run only now and then. The time until now was no lag.
  void begin_running() { running_since_ = now(); }
  Time next_due() const { return queue_.empty() ? kNever : queue_.begin()->first.first; }
  // Called when a callback is scheduled ahead of all others.
  virtual void on_earliest(Time /*time*/) {}
  // Rule 41: safety depends on no timer, so a simulation may end any wait early or late.
  virtual Duration wait_in_place_of(Duration wait) { return wait; }

 private:
  friend class Timer;
  std::map<Timer::Key, std::function<void()>> queue_;
  uint64_t scheduled_ = 0;
  Time running_since_ = Time::min();
  Duration peak_lag_{};
  Time peak_lag_at_;
};

}  // namespace tickrec::os
