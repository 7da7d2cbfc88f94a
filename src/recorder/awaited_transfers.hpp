#pragma once

#include "os/host.hpp"
#include "os/scope.hpp"
#include "os/signal.hpp"
#include "protocol/press_lock.hpp"

namespace tickrec::recorder {

// Knows whether a person is waiting for bytes that are coming to this recorder or leaving it: a new
// mark's base or shortcut, or a re-run's fetch. First bases that nobody asked for then pause, both
// those that are sent here and those that rooms on this machine send elsewhere.
class AwaitedTransfers {
 public:
  // `cache` is the folder that this machine's uplinks share.
  AwaitedTransfers(os::Host& host, os::Path cache)
      : loop_(host.loop),
        lock_(host.disk, std::move(cache), os::Disk::IfMissing::kFail),
        began_(loop_),
        task_(loop_) {
    task_.spawn(hold_lock_meanwhile());
  }

  // Call it for each request of such a transfer.
  void note() {
    if (std::exchange(ends_, loop_.now() + kLongestGap) <= loop_.now()) began_.notify();
  }
  // Zero if there is none.
  os::Duration time_left() const { return std::max(ends_, loop_.now()) - loop_.now(); }

 private:
  // Between one transfer's requests, on a full core. It also bridges an answer and its re-run.
  static constexpr os::Duration kLongestGap = std::chrono::milliseconds(200);

  os::Task<> hold_lock_meanwhile() {
    for (;; lock_.release()) {
      while (loop_.now() >= ends_) co_await began_.wait();
      while (loop_.now() < ends_) {
        const os::Time again = loop_.now() + protocol::PressLock::kPollInterval;
        co_await os::sleep_until(loop_, lock_.take() ? ends_ : again);
      }
    }
  }

  os::Loop& loop_;
  protocol::PressLock lock_;
  os::Time ends_ = os::Time::min();
  os::Signal began_;
  os::Scope task_;
};

}  // namespace tickrec::recorder
