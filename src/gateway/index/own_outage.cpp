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
  // After a short cut, some fall silent only once the rest are back, so `up` may never rise.
  const auto is_coming_back = [&](const auto& entry) {
    const Recorder& recorder = entry.second;
    return !recorder.up() && !recorder.failing && !recorder.fenced &&
           now - recorder.last_heard < kStall && now - recorder.last_up < kLongestListing;
  };
  const bool regaining =
      lost_contact_ && (up > most_up_ || std::ranges::any_of(fleet.all(), is_coming_back));
  most_up_ = std::max(most_up_, up);
  if (behind || has_stalled() || hears_nobody || regaining)
    until_ = now + kSettle + fleet.heartbeat() - kHeartbeat;
  lost_contact_ = hears_nobody || misses_most || (lost_contact_ && now < until_);
  reviewed_ = now;
}

}  // namespace tickrec::gateway
