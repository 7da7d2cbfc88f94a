#pragma once

#include "world/threads.hpp"

namespace tickrec::world {

// A bell for the tick thread to ring in step after step. Waking another processor can cost a
// virtual one its own turn on the host, for milliseconds. So listeners first look by their own
// timers, and a ring wakes only those that have heard none for so long that they went to sleep.
class QuietBell {
 public:
  // Listeners look once a `nap`, for as long as `vigil`.
  QuietBell(Duration nap, Duration vigil) : nap_(nap), vigil_(vigil) {}

  void ring() {
    ++count_;
    if (sleepers_ > 0) alarm_.ring();
  }

  // Calls `work` at least once after each ring, until `stop` is requested.
  void serve(const std::stop_token& stop, const std::function<void()>& work) {
    const std::stop_callback wake(stop, [this] { alarm_.ring(); });
    Clock::time_point bedtime;
    for (uint32_t served = 0;;) {
      const bool sleeps = Clock::now() >= bedtime;
      sleepers_ += sleeps ? 1 : 0;
      const uint32_t alarms = alarm_.count();
      if (stop.stop_requested()) return;
      if (count_ == served) alarm_.wait(alarms, sleeps ? std::chrono::hours(1) : nap_);
      sleepers_ -= sleeps ? 1 : 0;
      if (count_ == served) continue;
      served = count_;
      work();
      bedtime = Clock::now() + vigil_;
    }
  }

 private:
  const Duration nap_;
  const Duration vigil_;
  std::atomic<uint32_t> count_ = 0;
  std::atomic<int> sleepers_ = 0;
  Bell alarm_;
};

}  // namespace tickrec::world
