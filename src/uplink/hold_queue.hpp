#pragma once

#include "format/records.hpp"
#include "os/turnstile.hpp"

namespace tickrec::uplink {

// Lets only so many of a session's holds be made at once, and those that testers wait for first.
// A thousand presses that pile up in a partition would otherwise all go together when it ends, make
// every recorder look slow, and bring in others that each need a base (journal/press-backlog.md).
class HoldQueue {
 public:
  explicit HoldQueue(os::Loop& loop)
      : windows_(loop, "", kWindowsAtOnce, SIZE_MAX),
        shortcuts_(loop, "", kFollowUpsAtOnce, SIZE_MAX),
        extras_(loop, "", kFollowUpsAtOnce, SIZE_MAX),
        backlog_ended_(loop) {}

  bool has_backlog() const { return windows_wanted_ > kWindowsAtOnce; }

  template <typename T>
  os::Task<T> pass(format::Hold::Purpose purpose, os::Task<T> making) {
    if (purpose == format::Hold::WINDOW) {
      ++windows_wanted_;
      T result = co_await windows_.pass(std::move(making));
      if (--windows_wanted_ == kWindowsAtOnce) backlog_ended_.notify();
      co_return result;
    }
    if (has_backlog()) co_await backlog_ended_.wait_for(kLongestGivingWay);
    os::Turnstile& line = purpose == format::Hold::SHORTCUT ? shortcuts_ : extras_;
    co_return co_await line.pass(std::move(making));
  }

 private:
  // Enough to share each sync, and few enough to be answered within a hold's patience.
  static constexpr size_t kWindowsAtOnce = 32;
  static constexpr size_t kFollowUpsAtOnce = 8;
  // A flood may never end, and its marks stay in the spool until their last hold.
  static constexpr os::Duration kLongestGivingWay = std::chrono::seconds(30);

  os::Turnstile windows_;
  os::Turnstile shortcuts_;  // A re-run may be waiting, so these never stand behind the rest.
  os::Turnstile extras_;
  size_t windows_wanted_ = 0;  // Being made, or in line.
  os::Signal backlog_ended_;
};

}  // namespace tickrec::uplink
