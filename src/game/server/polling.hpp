// What select(), poll() and epoll share.
#pragma once

#include "game/server/descriptor.hpp"

namespace tickrec::ingame {

// What one look at some descriptors found.
struct Readiness {
  int count = 0;  // Or a negative errno.
  int64_t due_ns = kNever;
};

// With POLLRDNORM and POLLWRNORM too.
inline uint32_t all_events_of(const Description& description) {
  const uint32_t events = description.events();
  return events | ((events & POLLIN) != 0 ? POLLRDNORM : 0) |
         ((events & POLLOUT) != 0 ? POLLWRNORM : 0);
}

inline int64_t timeout_ns_of(int timeout_ms) {
  return timeout_ms < 0 ? kNever : int64_t{timeout_ms} * 1'000'000;
}

// Repeats `look`, which gives a Readiness, until it finds something or the time is up.
int await_readiness(int64_t timeout_ns, const char* what, const auto& look) {
  const int64_t deadline_ns = timeout_ns == kNever ? kNever : now_ns() + timeout_ns;
  for (;;) {
    const Readiness found = look();
    if (found.count != 0) return found.count;
    if (timeout_ns == 0) return note_fruitless_poll(), 0;
    if (now_ns() >= deadline_ns) return 0;
    if (await_change(&any_descriptor, std::min(deadline_ns, found.due_ns), what, false) == -EINTR)
      return -EINTR;
  }
}

}  // namespace tickrec::ingame
