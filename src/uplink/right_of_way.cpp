#include "uplink/right_of_way.hpp"

#include "uplink/machine_cache.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kLookEvery = 25ms;
// In all. The other room may be cut off, and this one's history has no copy meanwhile.
constexpr os::Duration kLongestStandingAside = 3s;
constexpr std::string_view kLock = "first-base-awaited";

}  // namespace

os::Task<> share_the_way(LiveSession& session, const Streams& streams, protocol::Pacer& pacer,
                         std::function<bool()> is_awaited) {
  std::optional<MachineLock> claim;
  os::Duration stood_aside{};
  // One that is cut off has nothing to give way with, and stops looking.
  const os::Time end = session.now() + 10 * kLongestStandingAside;
  while (!streams.established() && !session.ended && session.now() < end) {
    if (!claim) claim = lock_machine_wide(session, kLock);
    if (!claim && !is_awaited() && stood_aside < kLongestStandingAside) {
      pacer.stand_aside_for(2 * kLookEvery);
      stood_aside += kLookEvery;
    }
    if (!is_awaited()) claim.reset();
    co_await os::sleep(session.loop(), kLookEvery);
  }
}

}  // namespace tickrec::uplink
