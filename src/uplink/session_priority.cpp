#include "uplink/session_priority.hpp"

#include <sys/resource.h>

#include <algorithm>

#include "base/priority.hpp"

namespace tickrec::uplink {
namespace {

// An uplink that is waited for then comes before recorders, and still after steps.
constexpr int kRaise = 6;

}  // namespace

void SessionPriority::set(bool is_awaited) {
  if (is_raised_ == is_awaited) return;
  const int own = getpriority(PRIO_PROCESS, 0);
  if (set_session_niceness(is_awaited ? std::max(0, own - kRaise) : own)) is_raised_ = is_awaited;
}

}  // namespace tickrec::uplink
