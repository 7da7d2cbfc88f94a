#include "uplink/session_priority.hpp"

#include "base/priority.hpp"

namespace tickrec::uplink {
namespace {

// An uplink that is waited for then comes before all background work, and still after steps.
constexpr int kRaise = 6;

}  // namespace

void SessionPriority::set(bool is_awaited) {
  if (is_raised_ == is_awaited) return;
  if (raise_session(is_awaited ? kRaise : 0)) is_raised_ = is_awaited;
}

}  // namespace tickrec::uplink
