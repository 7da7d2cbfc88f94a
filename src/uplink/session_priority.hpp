#pragma once

#include <functional>
#include <optional>

#include "os/allowance.hpp"

namespace tickrec::uplink {

// Many kernels share a core among sessions first. Unlike a thread, a session may take back the
// priority that it gave up, so an uplink can stay out of the way until somebody waits for it
// (journal/giving-way.md). On a core that rooms fill it would then take seconds to hear of a press,
// so while it lags it has that priority for a twenty-fifth of the core (journal/slow-holders.md).
class SessionPriority {
 public:
  struct System {
    std::function<bool(bool is_raised)> set;  // Returns whether the change was taken.
    std::function<os::Duration()> cpu_time;   // Of the whole process.
  };
  // It does nothing in a process that does not lead its session.
  static System of_this_process();

  explicit SessionPriority(os::Loop& loop, System system = of_this_process());

  // Call it often: a machine lets its ordinary users make only ten changes a second.
  void set(bool is_awaited);

 private:
  os::Loop& loop_;
  const System system_;
  const os::Time began_ = loop_.now();
  std::optional<bool> is_raised_;
  os::Time starved_until_ = os::Time::min();
  os::Allowance cpu_seconds_;
  std::optional<os::Duration> charged_from_;  // Its processor time, while it is raised for lag.
};

}  // namespace tickrec::uplink
