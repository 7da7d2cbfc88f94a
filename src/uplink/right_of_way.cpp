#include "uplink/right_of_way.hpp"

#include "protocol/press_lock.hpp"

namespace tickrec::uplink {
namespace {

constexpr os::Duration kLookEvery = protocol::PressLock::kPollInterval;

}  // namespace

os::Task<> claim_the_way(MarkContext& context, const Marker& marker) {
  const LiveSession& session = context.session;
  protocol::PressLock lock(session.host.disk, session.options.cache);
  for (;; lock.release()) {
    while (!marker.is_awaited()) co_await context.polled.wait();
    // A press with little to send is over by now, and has paused nobody.
    if (context.streams.established()) co_await os::sleep(session.loop(), 4 * kLookEvery);
    while (marker.is_awaited()) {
      lock.take();
      co_await os::sleep(session.loop(), kLookEvery);
    }
  }
}

os::Task<> give_way(MarkContext& context, const Marker& marker) {
  const LiveSession& session = context.session;
  protocol::PressLock lock(session.host.disk, session.options.cache);
  os::Duration pause_left = protocol::longest_pause(session.info.world_bytes());
  const os::Time end = session.now() + protocol::kOldestToPause;
  while (!context.streams.established() && !session.ended && session.now() < end &&
         pause_left > os::Duration()) {
    while (session.recipe.is_base_put_off) co_await context.session.base_wanted.wait();
    if (!marker.is_awaited() && lock.is_held_by_another()) {
      context.object_sender.pacer().stand_aside_for(2 * kLookEvery);
      session.room.pause_base(2 * kLookEvery);
      pause_left -= kLookEvery;
    }
    co_await os::sleep(session.loop(), kLookEvery);
  }
}

}  // namespace tickrec::uplink
