#pragma once

#include <functional>

#include "os/scope.hpp"
#include "os/signal.hpp"

namespace tickrec::recorder {

// Gives this process an awaited uplink's priority while it takes in a base that a press waits for.
// On a full core it would otherwise be the slowest part of that press (journal/young-presses.md).
class PressPriority {
 public:
  // It returns whether the system took the change.
  using Set = std::function<bool(bool is_raised)>;

  // `set` may be empty.
  PressPriority(os::Loop& loop, Set set) : loop_(loop), set_(std::move(set)), task_(loop) {}

  // Call it for each request of such a press.
  void raise() {
    if (!set_) return;
    until_ = loop_.now() + kTime;
    if (task_.size() == 0 && set_(true)) task_.spawn(lower());
  }

 private:
  // Linux lets ordinary users change priorities ten times a second in all.
  static constexpr os::Duration kTime = std::chrono::seconds(1);

  os::Task<> lower() {
    while (loop_.now() < until_ || !set_(false))
      co_await os::sleep_until(loop_, loop_.now() < until_ ? until_ : loop_.now() + kTime);
  }

  os::Loop& loop_;
  const Set set_;
  os::Time until_;
  os::Scope task_;
};

}  // namespace tickrec::recorder
