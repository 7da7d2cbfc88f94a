#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <thread>

#include "rerun/debug/tracee.hpp"

namespace tickrec::rerun {

constexpr int kStepTimeouts = 6;  // That a traced step may take.

// A traced step may run for long with no trap. So this calls `check` on a thread of its own, now
// and then, and pauses the process once that throws.
class Alarm {
 public:
  Alarm(pid_t pid, std::function<void()> check)
      : thread_([this, pid, check = std::move(check)](const std::stop_token& stop) {
          try {
            while (sleep_unless(stop)) check();
          } catch (...) {
            thrown_ = std::current_exception();
            has_gone_off_ = true;
            Tracee::pause(pid);
          }
        }) {}

  bool has_gone_off() const { return has_gone_off_; }
  void throw_if_gone_off() const {
    if (has_gone_off_) std::rethrow_exception(thrown_);
  }

 private:
  static bool sleep_unless(const std::stop_token& stop) {
    constexpr std::chrono::milliseconds kBetweenChecks{200};
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(lock, stop, kBetweenChecks, [] { return false; });
    return !stop.stop_requested();
  }

  std::exception_ptr thrown_;
  std::atomic<bool> has_gone_off_ = false;
  std::jthread thread_;
};

}  // namespace tickrec::rerun
