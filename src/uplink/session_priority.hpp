#pragma once

#include <optional>

namespace tickrec::uplink {

// Many kernels share a core among sessions first. Unlike a thread, a session may take back the
// priority that it gave up, so an uplink can stay out of the way until somebody waits for it
// (journal/giving-way.md). This does nothing in a process that does not lead its session.
class SessionPriority {
 public:
  // Call it often: a machine lets its ordinary users make only ten changes a second.
  void set(bool is_awaited);

 private:
  std::optional<bool> is_raised_;
};

}  // namespace tickrec::uplink
