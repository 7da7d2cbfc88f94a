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

std::optional<unsigned> repair_rank(const Index& index, const Mark& mark) {
  const Goal goal{index.copies(), lacks_second_zone(index) ? 2 : index.goal().zones};
  constexpr unsigned kRanks = 100;
  std::optional<unsigned> rank;
  for (const KnownHold& hold : mark.holds) {
    const size_t hot = std::ranges::count_if(hold.copies, &Copy::is_hot);
    size_t all = hot;
    for (const auto& packed : hold.packed) all += packed.places.size();
    if (hold.ended || (goal.met_by(hold.standing()) && (hot == 0 || all <= goal.machines)))
      continue;
    const unsigned kind = (mark.is_binned() ? 2 : 0) + (hold.is_window() || hold.packing ? 0 : 1);
    rank = std::min<unsigned>(rank.value_or(UINT_MAX), kind * kRanks + hold.spread().machines());
  }
  return rank;
}

bool is_safe_from_drain(const Index& index, const Mark& mark, const Recorder& draining) {
  return std::ranges::all_of(mark.holds, [&](const KnownHold& hold) {
    return hold.ended || hold.copy_on(draining) == nullptr ||
           (mark.is_binned() && makes_do(index, mark, hold, draining)) ||
           (protocol::is_spread_enough(index.fleet(), index.goal(), hold) &&
            !is_only_second_zone(index, hold, draining));
  });
}

// A likeness has no size, and so fits where its marks may not. It is never the safer for that.
uint64_t marks_unsafe_from_drain(const Index& index, const Recorder& draining) {
  const auto is_unsafe = [&](const Mark& mark) {
    return !is_safe_from_drain(index, mark, draining);
  };
  const auto is_surely_unsafe = [&](const Mark& likeness) {
    return !likeness.is_binned() && std::ranges::any_of(likeness.holds, [&](const KnownHold& hold) {
      return !hold.ended && hold.copy_on(draining) != nullptr &&
             !index.goal().in_two_zones().met_by(hold.standing());
    }) && is_unsafe(likeness);
  };
  uint64_t unsafe = index.marks().count(is_surely_unsafe, &draining);
  index.marks().for_each(
      [&](const Mark& likeness) { return is_unsafe(likeness) && !is_surely_unsafe(likeness); },
      &draining, [&](const Mark& mark) { unsafe += is_unsafe(mark) ? 1 : 0; });
  return unsafe;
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
    return hold.is_window() && !hold.ended && !hold.copies.empty() &&
           hold.copies.size() < index.copies();
  };
  const auto may_be_there = [&](const KnownHold& hold) {
    return lacks_a_copy(hold) && hold.first_seen > draining.last_heard && hold.first_seen <= told;
  };
  const auto is_short_elsewhere = [&](const Mark& likeness) {
    return !likeness.has_copy_on(draining) && std::ranges::any_of(likeness.holds, lacks_a_copy);
  };
  size_t count = 0;
  index.marks().for_each(is_short_elsewhere, nullptr, [&](const Mark& mark) {
    // A released mark may have given copies up.
    if ((!mark.is_binned() || is_in_need_of_copy(index, mark)) &&
        std::ranges::any_of(mark.holds, may_be_there))
      ++count;
  });
  return count;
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
