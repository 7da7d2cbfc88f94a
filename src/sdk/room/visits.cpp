#include "sdk/room/visits.hpp"

#include <algorithm>

#include "tickrec/game.h"

namespace tickrec::room {

void Visits::note(const Action& action, Step now) {
  Visit& visit = visits_[action.client % visits_.size()];
  if (now < visit.first.load()) visit.first = now;
  visit.last.store(now, std::memory_order_relaxed);
  if (action.kind == TICKREC_ACTION_JOIN) ++visit.joins;
  if (action.kind == TICKREC_ACTION_LEAVE) visit.has_left = true;
}

bool Visits::may_have_seen(uint32_t client, Step step, uint32_t steps_per_second) const {
  // A server may welcome a client with a view some steps before it adds the join.
  const Step latest_join = step + steps_per_second;
  const Step joined = visits_[client % visits_.size()].first;
  if (joins_of(client) == 0 || joined <= latest_join) return true;
  const Step lost_by = joined - steps_per_second / 4;  // Nobody reconnects sooner.
  return std::ranges::any_of(visits_, [&](const Visit& other) {
    return other.joins > 0 && other.first.load() <= latest_join &&
           (other.has_left || other.last.load() <= lost_by);
  });
}

}  // namespace tickrec::room
