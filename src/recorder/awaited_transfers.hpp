#pragma once

#include "os/host.hpp"
#include "os/scope.hpp"
#include "os/signal.hpp"
#include "protocol/press_lock.hpp"

namespace tickrec::recorder {

// Knows whether a person is waiting for bytes that are coming to this recorder or leaving it: a new
// mark's base or shortcut, or a re-run's fetch. First bases that nobody asked for then pause, both
// those that are sent here and those that rooms on this machine send elsewhere. They pause for a
// press in one of those rooms too, since this recorder may be most of their machine's load.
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
  void note(int objects_to_come = 0) {
    note_for(std::clamp(objects_to_come * kGapPerObject, kShortestGap, kLongestGap));
  }
  // Or once, for one whose next request is about this far off.
  void note_for(os::Duration gap) {
    if (ends_ <= loop_.now()) began_.notify();
    ends_ = std::max(ends_, loop_.now() + gap);
  }
  // Or run this beside one that has a single long request.
  os::Task<> note_until_cancelled() {
    for (;; co_await os::sleep(loop_, kShortestGap / 2)) note();
  }
  // For work that can wait until the transfers here have ended, but not for long.
  os::Task<> wait_for_lull() {
    const os::Time latest = loop_.now() + kLongestWaitForLull;
    while (loop_.now() < std::min(ends_, latest))
      co_await os::sleep_until(loop_, std::min(ends_, latest));
  }
  // For an upload that nobody asked for. Zero if it may go on.
  os::Duration pause() {
    if (loop_.now() < ends_) return ends_ - loop_.now();
    return lock_.is_held_by_another() ? kShortestGap : os::Duration();
  }

 private:
  // Between one transfer's requests, on a full core. If the pause lapsed, the crowd would return
  // and make the next gap longer still. The shortest also bridges an answer and its re-run.
  static constexpr os::Duration kShortestGap = std::chrono::milliseconds(200);
  static constexpr os::Duration kLongestGap = std::chrono::milliseconds(600);
  static constexpr os::Duration kGapPerObject = std::chrono::milliseconds(30);
  static constexpr os::Duration kLongestWaitForLull = std::chrono::seconds(2);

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
