#include "uplink/right_of_way.hpp"

#include "protocol/press_lock.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kLookEvery = protocol::PressLock::kPollInterval;
// In all. The other room may be cut off, and this one's history has no copy meanwhile.
constexpr os::Duration kLongestStandingAside = 3s;

}  // namespace

os::Task<> share_the_way(LiveSession& session, const Streams& streams, protocol::Pacer& pacer,
                         std::function<bool()> is_awaited) {
  protocol::PressLock lock(session.host.disk, session.options.cache);
  os::Duration stood_aside{};
  // One that is cut off has nothing to give way with, and stops looking.
  const os::Time end = session.now() + 10 * kLongestStandingAside;
  while (!streams.established() && !session.ended && session.now() < end) {
    if (!lock.take() && !is_awaited() && stood_aside < kLongestStandingAside) {
      pacer.stand_aside_for(2 * kLookEvery);
      session.room.pause_base(2 * kLookEvery);
      stood_aside += kLookEvery;
    }
    if (!is_awaited()) lock.release();
    co_await os::sleep(session.loop(), kLookEvery);
  }
}

}  // namespace tickrec::uplink
