#include "gateway/repair/repair_plan.hpp"

#include <algorithm>

#include "gateway/index/timing.hpp"

namespace tickrec::gateway {
namespace {

// Repair aims at the zones that can be reached, but silence does not give a second zone up.
bool is_only_second_zone(const Index& index, const Replicated& stored, const Recorder& draining) {
  const Spread spread = stored.standing();
  return index.copies() > 1 && index.fleet().named_zones() > 1 && spread.zones() < 2 &&
         !spread.has_zone(draining.info);
}

// A released mark makes do with fewer copies while nobody has room for another. Its holder's word
// must be newer than the drain, or it may have given its copy up on the strength of the drained
// one.
bool makes_do(const Index& index, const Mark& mark, const KnownHold& hold,
              const Recorder& draining) {
  const auto stays = [&](const Copy& copy) {
    return copy.stands() && copy.recorder->last_heard > draining.drain_heard_of + kSilence;
  };
  const Spread spread = hold.standing();
  const auto helps = [&](const Recorder* recorder) {
    return index.goal().helped_by(recorder->info, spread);
  };
  // Its holds are copied in order, and take more on disk than their bytes.
  uint64_t wanted_bytes = 0;
  for (const KnownHold& each : mark.holds) wanted_bytes += 2 * each.bytes;
  const auto has_room = [&](const Recorder* recorder) {
    return helps(recorder) && recorder->has_room_for(wanted_bytes);
  };
  return std::ranges::any_of(index.fleet().ring(), helps) &&
         std::ranges::any_of(hold.copies, stays) &&
         std::ranges::none_of(index.fleet().ring(), has_room);
}

// Among the recorders that take new data.
bool lacks_second_zone(const Index& index) {
  return index.copies() > 1 && index.fleet().named_zones() > 1 && index.goal().zones < 2;
}

// One that refuses rooms may still take a mark, for which it evicts history and thins its bin.
std::vector<const Recorder*> last_resorts(const Index& index) {
  std::vector<const Recorder*> full;
  if (index.fleet().ring().size() >= index.copies() + protocol::kTargetsTried &&
      !lacks_second_zone(index))
    return full;
  for (const auto& [id, recorder] : index.fleet().all()) {
    if (recorder.up() && !recorder.draining && !recorder.usable()) full.push_back(&recorder);
  }
  return full;
}

}  // namespace

RepairPlan plan_repair(const Index& index, const Mark& mark, os::Time now, unsigned attempt) {
  std::vector<const KnownHold*> holds;
  for (const KnownHold& hold : mark.holds) {
    if (!hold.ended) holds.push_back(&hold);
  }
  Wish wish = wish_for(index, mark, attempt);
  if (!mark.is_binned()) wish.last_resorts = last_resorts(index);
  protocol::RepairPlanner planner(index.fleet(), index.goal(), holds, wish, now);
  std::optional<protocol::RepairStep<Recorder>> step = planner.plan();
  os::Time look_again = planner.look_again();
  if (!step && !wish.last_resorts.empty() && lacks_second_zone(index)) {
    protocol::RepairPlanner wider(index.fleet(), Goal{index.copies(), 2}, holds, wish, now);
    step = wider.plan();
    look_again = std::min(look_again, wider.look_again());
  }
  if (!step) return {.look_again = look_again};
  const Burden burden{step->actors.front(), step->target, mark.batch(), step->bytes};
  return {RepairOrder{burden, step->kind, static_cast<unsigned>(step->copies_left),
                      std::move(step->holds), std::move(step->keepers), std::move(step->notes)}};
}

bool is_safe_from_drain(const Index& index, const Mark& mark, const Recorder& draining) {
  return std::ranges::all_of(mark.holds, [&](const KnownHold& hold) {
    return hold.ended || hold.copy_on(draining) == nullptr ||
           (mark.is_binned() && makes_do(index, mark, hold, draining)) ||
           (protocol::is_spread_enough(index.fleet(), index.goal(), hold) &&
            !is_only_second_zone(index, hold, draining));
  });
}

bool is_in_need_of_copy(const Index& index, const Mark& mark) {
  return std::ranges::any_of(mark.holds, [&](const KnownHold& hold) {
    if (hold.ended) return false;
    return mark.is_binned() ? hold.standing().machines() == 0
                            : !protocol::is_spread_enough(index.fleet(), index.goal(), hold);
  });
}

size_t marks_it_may_have_unreported(const Index& index, const Recorder& draining) {
  if (!draining.draining || draining.up() || draining.closed()) return 0;
  const os::Time told = draining.drain_heard_of + kSilence;
  const auto lacks_a_copy = [&](const KnownHold& hold) {
    return hold.is_window() && !hold.ended && hold.first_seen > draining.last_heard &&
           hold.first_seen <= told && !hold.copies.empty() && hold.copies.size() < index.copies();
  };
  return std::ranges::count_if(index.marks().all(), [&](const auto& entry) {
    // A released mark may have given copies up.
    return !draining.marks.contains(entry.first) &&
           (!entry.second.is_binned() || is_in_need_of_copy(index, entry.second)) &&
           std::ranges::any_of(entry.second.holds, lacks_a_copy);
  });
}

Wish wish_for(const Index& index, const Mark& mark, unsigned attempt) {
  Wish wish{mark.holders(), mark.batch(), attempt};
  if (mark.session.id().size() != SessionId::kSize) return wish;
  if (const KnownSession* session = index.sessions().find(SessionId(mark.session.id()))) {
    for (const KnownSession::Part& part : session->parts) wish.familiar.push_back(part.recorder);
  }
  return wish;
}

const Recorder* choose_target(const Index& index, const Spread& spread, const Wish& wish) {
  return protocol::choose_target(index.fleet(), index.goal(), spread, wish);
}

}  // namespace tickrec::gateway
