#include "uplink/right_of_way.hpp"

#include "os/allowance.hpp"
#include "protocol/press_lock.hpp"

namespace tickrec::uplink {
namespace {

constexpr os::Duration kLookEvery = protocol::PressLock::kPollInterval;
// With less, the room's core has time for a press and its other work too.
constexpr os::Duration kLagOfFullCore = std::chrono::milliseconds(50);
// Presses may never end, and the rest must go on.
constexpr double kPartOfTimePaused = 0.5;
constexpr double kSecondsPausedAtOnce = 3;
constexpr os::Duration kLongestUnlookedPause = std::chrono::seconds(1);

// A hold that has to wait for the streams, or for a base, gains nothing by their pause.
bool is_slowed_by_own_work(const MarkContext& context, const Marker& marker) {
  return !marker.all_answered() && context.session.loop().lag() >= kLagOfFullCore &&
         context.streams.flowing() && !context.checkpoints.restarting_log();
}

void pause_uploads(MarkContext& context, os::Duration time) {
  context.object_sender.pacer().stand_aside_for(time);
  context.session.room.pause_base(time);
}

}  // namespace

os::Task<> claim_the_way(MarkContext& context, const Marker& marker) {
  const LiveSession& session = context.session;
  protocol::PressLock lock(session.host.disk, session.options.cache);
  os::Allowance paused_seconds(kPartOfTimePaused, kSecondsPausedAtOnce);
  for (;; lock.release()) {
    while (!marker.is_awaited()) co_await context.polled.wait();
    // A press with little to send is over by then, and has paused nobody.
    const os::Time lock_at = session.now() + (context.streams.established() ? 4 : 0) * kLookEvery;
    while (marker.is_awaited()) {
      const os::Time now = session.now();
      if (now >= lock_at) lock.take();
      const bool pauses =
          is_slowed_by_own_work(context, marker) && paused_seconds.ready_at() <= now;
      // Its next look may be late, so the pause is ended, and not left to lapse.
      if (pauses) pause_uploads(context, kLongestUnlookedPause);
      co_await os::sleep(session.loop(), kLookEvery);
      if (!pauses) continue;
      pause_uploads(context, {});
      paused_seconds.spend(now, std::chrono::duration<double>(session.now() - now).count());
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
      pause_uploads(context, 2 * kLookEvery);
      pause_left -= kLookEvery;
    }
    co_await os::sleep(session.loop(), kLookEvery);
  }
}

}  // namespace tickrec::uplink
