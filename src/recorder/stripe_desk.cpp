#include "recorder/stripe_desk.hpp"

#include <ranges>

#include "base/text.hpp"

namespace tickrec::recorder {
namespace {

// Some will be the mark's holders, or on its room's machine, or full.
constexpr int kMostNeighbours = 10;

}  // namespace

protocol::OfferStripe::Reply answer_offer(const Store& store, Directory& directory) {
  protocol::OfferStripe::Reply reply;
  reply.set_takes(!store.reclaimer.is_tight() && !store.volume.health().syncs().is_slow() &&
                  store.holds.held_bytes() <
                      store.share_bytes() / 100 * format::kShareForSplitsPercent);
  const Roster& roster = directory.roster();
  for (const protocol::Member& member : roster.ring() | std::views::values | std::views::drop(1)) {
    if (reply.neighbours_size() == kMostNeighbours) break;
    if (!member.draining() && member.recorder().zone() == roster.self().recorder().zone() &&
        !directory.overlay().is_silent(member.recorder().address()))
      *reply.add_neighbours() = member.recorder();
  }
  return reply;
}

void require_known_stripes(const format::Hold& hold, const Roster& roster) {
  for (const os::Address& stripe : hold.stripes()) {
    if (!roster.has(stripe))
      fail(Cause::kRefused, "this recorder knows of none at {}", printable(stripe));
  }
}

}  // namespace tickrec::recorder
