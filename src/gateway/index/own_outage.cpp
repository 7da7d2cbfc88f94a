#include "gateway/index/own_outage.hpp"

#include <algorithm>

#include "gateway/index/timing.hpp"

namespace tickrec::gateway {
namespace {

// Reviews come twice as often, and any fleet sends a report at least that often too.
constexpr auto kStall = 2s;

}  // namespace

bool OwnOutage::has_stalled() const { return clock_.now() - reviewed_ > kStall; }

void OwnOutage::review(const Fleet& fleet, bool behind) {
  const os::Time now = clock_.now();
  const bool hears_nobody = std::ranges::none_of(
      fleet.all(), [&](const auto& entry) { return now - entry.second.last_heard < kStall; });
  const size_t up = fleet.all().size() - fleet.silent();
  const bool misses_most = fleet.silent() > up;
  if (hears_nobody || (misses_most && !lost_contact_)) most_up_ = up;
  // Most of the fleet may really be gone, so the doubt lasts only while more keep coming back.
  const bool regaining = lost_contact_ && up > most_up_;
  most_up_ = std::max(most_up_, up);
  if (behind || has_stalled() || hears_nobody || regaining)
    until_ = now + kSettle + fleet.heartbeat() - kHeartbeat;
  lost_contact_ = hears_nobody || misses_most || (lost_contact_ && now < until_);
  reviewed_ = now;
}

}  // namespace tickrec::gateway
