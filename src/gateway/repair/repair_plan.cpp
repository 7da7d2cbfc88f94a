#include "gateway/repair/repair_plan.hpp"

#include <algorithm>

#include "gateway/index/timing.hpp"

namespace tickrec::gateway {
namespace {

// Sessions pick among this many neighbours, so that one recorder's loss is shared out.
constexpr size_t kNeighbourhood = 16;
constexpr size_t kTargetsTried = 4;
constexpr size_t kLongestWalk = 64;
constexpr auto kNoTargetPause = 5s;
constexpr auto kReliefPause = 1s;

// The same, if the recorders that are in their grace come back.
Spread hoped_for(const Replicated& stored) {
  Spread spread;
  for (const Copy& copy : stored.copies) {
    if (copy.stays() && copy.recorder->presence != Presence::kGone) {
      spread.add(copy.recorder->info);
    }
  }
  return spread;
}

// A third zone is waited for only if it has room, since it may be full for good.
bool is_spread_enough(const Index& index, const Replicated& stored, uint64_t bytes) {
  const Goal goal = index.goal();
  const Spread spread = stored.standing();
  if (goal.met_by(spread)) return true;
  return goal.in_two_zones().met_by(spread) &&
         std::ranges::none_of(index.fleet().ring(), [&](const Recorder* recorder) {
           return recorder->roomy() && goal.helped_by(recorder->info, spread) &&
                  recorder->usage.held_bytes() + bytes <= recorder->usage.share_bytes();
         });
}

// Repair aims at the zones that can be reached, but silence does not give a second zone up.
bool is_only_second_zone(const Index& index, const Replicated& stored, const Recorder& draining) {
  const Spread spread = stored.standing();
  return index.copies() > 1 && index.fleet().named_zones() > 1 && spread.zones() < 2 &&
         !spread.has_zone(draining.info);
}

class Planner {
 public:
  Planner(const Index& index, const Mark& mark, os::Time now, unsigned attempt)
      : index_(index), goal_(index.goal()), mark_(mark), now_(now), attempt_(attempt) {}

  RepairPlan plan() {
    std::optional<RepairOrder> order;
    for (const Need need : {Need::kPressing, Need::kAny}) {
      if (!order) order = copy_holds(need);
    }
    if (!order) order = drop_spares();
    return {std::move(order), look_again_};
  }

 private:
  using Kind = RepairOrder::Kind;
  // Pressing is whatever a drain would wait for.
  enum class Need : uint8_t { kPressing, kAny };

  static Kind kind_of(const KnownHold& hold) {
    if (hold.purpose == format::Hold::WINDOW) return Kind::kCopyWindows;
    return hold.is_window() ? Kind::kCopyWidenings : Kind::kCopyFollowUps;
  }

  RepairOrder new_order(Kind kind, const Recorder* actor, const Recorder* target,
                        size_t copies_left) const {
    return {{actor, target, mark_.batch()}, kind, static_cast<unsigned>(copies_left)};
  }

  // Whether `time` has come. If not, the mark is looked at again when it has.
  bool has_come(os::Time time) {
    if (time > now_) look_again_ = std::min(look_again_, time);
    return time <= now_;
  }

  bool needs_copy(const Replicated& stored, uint64_t bytes, Need need) {
    if (goal_.met_by(stored.standing())) return false;
    if (need == Need::kPressing && is_spread_enough(index_, stored, bytes)) return false;
    const Spread present = stored.spread();
    if (goal_.met_by(present))
      return true;  // Only a drain is in the way, so nothing is to wait for.
    if (present.machines() > 1 && goal_.met_by(hoped_for(stored))) return false;
    // Its maker has finished, so there is nobody to wait for.
    if (present.machines() == 1 && stored.copies.size() >= goal_.machines) return true;
    if (stored.lost_a_copy || has_come(stored.first_seen + kGrace)) return true;
    // What a new gateway finds short may have been so for long, unless a holder has yet to report.
    if (!stored.from_listing) return false;
    has_come(now_ + kSettle);
    return index_.fleet().silent() == 0 && has_come(stored.first_seen + kSettle) &&
           !is_left_to_its_maker(stored);
  }

  // A copy can vanish unseen only with its recorder's process. If none has restarted since a new
  // hold was made, the missing copy is yet to come. Ages arrive late, hence the margin.
  bool is_left_to_its_maker(const Replicated& stored) {
    return stored.made && !has_come(*stored.made + kGrace) &&
           index_.fleet().all_running_since(*stored.made - kSettle);
  }

  const Recorder* source_for(const KnownHold& hold) {
    std::vector<const Recorder*> sources;
    for (const Copy& copy : hold.copies) {
      const bool ready = copy.readable() && has_come(copy.recorder->up_since + kSettle);
      if (ready) sources.push_back(copy.recorder);
    }
    // A failing disk is tried only if there is no other.
    const auto is_up = std::mem_fn(&Recorder::up);
    if (std::ranges::any_of(sources, is_up)) std::erase_if(sources, std::not_fn(is_up));
    return sources.empty() ? nullptr : sources[(mark_.batch() + attempt_) % sources.size()];
  }

  const Recorder* target_for(const Replicated& stored) {
    // A last copy does not wait for one that has just started, if another will do.
    const size_t tries = stored.spread().machines() == 1 ? kTargetsTried : 1;
    for (unsigned attempt = attempt_; attempt < attempt_ + tries; ++attempt) {
      const Recorder* target =
          choose_target(index_, stored.standing(), wish_for(index_, mark_, attempt));
      if (target == nullptr) break;
      if (has_come(target->up_since + kSettle)) return target;
    }
    has_come(now_ + kNoTargetPause);
    return nullptr;
  }

  std::optional<RepairOrder> copy_holds(Need need) {
    std::vector<const KnownHold*> wanting;
    for (const KnownHold& hold : mark_.holds) {
      if (!hold.ended && needs_copy(hold, hold.bytes, need)) wanting.push_back(&hold);
    }
    // A copy that would only add a third zone comes last.
    const Goal least = goal_.in_two_zones();
    std::ranges::sort(wanting, {}, [&](const KnownHold* hold) {
      return std::tuple(least.met_by(hold->standing()), kind_of(*hold), hold->spread().machines(),
                        hold->id);
    });
    for (const KnownHold* first : wanting) {
      const Recorder* source = source_for(*first);
      const Recorder* target = source != nullptr ? target_for(*first) : nullptr;
      if (target == nullptr) continue;
      const Kind kind = kind_of(*first);
      RepairOrder order = new_order(kind, source, target, first->spread().machines());
      for (const KnownHold* hold : wanting) {
        const Copy* copy = hold->copy_on(*source);
        if (kind_of(*hold) != kind) continue;
        const bool helps = hold == first || goal_.helped_by(target->info, hold->standing());
        if (copy == nullptr || !copy->readable() || !helps) continue;
        order.holds.push_back(hold->id);
        order.bytes += hold->bytes;
      }
      return order;
    }
    return std::nullopt;
  }

  // Across as many zones as they can be, even one that takes no new data just now.
  std::vector<const Recorder*> keepers_of(const KnownHold& hold) const {
    const auto is_overfull = [](const Recorder* recorder) { return recorder->usage.overfull(); };
    std::vector<const Recorder*> candidates;
    Spread without_overfull;
    for (const Copy& copy : hold.copies) {
      if (!copy.stands()) continue;
      candidates.push_back(copy.recorder);
      if (!is_overfull(copy.recorder)) without_overfull.add(copy.recorder->info);
    }
    if (Goal{goal_.machines, 2}.met_by(without_overfull)) std::erase_if(candidates, is_overfull);
    std::ranges::sort(candidates, {}, [&](const Recorder* recorder) {
      // Room for a large window is made on one recorder at a time, in the balancer's order.
      const size_t urgency = recorder->crowded() && !recorder->nearly_full()
                                 ? SIZE_MAX - index_.fleet().position(recorder->id)
                                 : 0;
      return std::tuple(recorder->nearly_full(), urgency, !recorder->roomy(),
                        std::hash<RecorderId>()(recorder->id) ^ mark_.batch());
    });
    std::vector<const Recorder*> keepers;
    Spread spread;
    for (const Goal goal : {Goal{goal_.machines, goal_.machines}, goal_.in_any_zones()}) {
      for (const Recorder* candidate : candidates) {
        if (keepers.size() == goal.machines || !goal.helped_by(candidate->info, spread)) continue;
        keepers.push_back(candidate);
        spread.add(candidate->info);
      }
    }
    return keepers;
  }

  std::optional<RepairOrder> drop_spares() {
    std::optional<RepairOrder> order;
    for (const KnownHold& hold : mark_.holds) {
      if (hold.ended || hold.copies.size() <= goal_.machines) continue;
      if (!goal_.met_by(hold.standing())) continue;
      const std::vector<const Recorder*> keepers = keepers_of(hold);
      Spread kept;
      for (const Recorder* keeper : keepers) kept.add(keeper->info);
      for (const Copy& copy : hold.copies) {
        const Recorder* spare = copy.recorder;
        if (!spare->up() || std::ranges::count(keepers, spare) > 0) continue;
        const Goal all_zones{goal_.machines, goal_.machines};
        const size_t zones = (spare->usage.overfull() ? all_zones.in_two_zones() : all_zones).zones;
        if (kept.zones() < zones && !kept.has_zone(spare->info)) continue;  // Rule 14.
        // Without the pause, a gateway that cannot hear a holder would replace it for ever.
        const bool is_relief =
            (spare->crowded() && !std::ranges::all_of(keepers, &Recorder::crowded)) ||
            (spare->nearly_full() && !std::ranges::all_of(keepers, &Recorder::nearly_full));
        const os::Duration pause = is_relief ? kReliefPause : kGrace;
        if (!spare->draining && !has_come(hold.last_copied + pause)) continue;
        if (!order) {
          order = new_order(Kind::kDropSpares, spare, spare, index_.copies());
          order->keepers = keepers;
        }
        if (order->actor == spare && order->keepers == keepers) order->holds.push_back(hold.id);
      }
    }
    return order;
  }

  const Index& index_;
  Goal goal_;
  const Mark& mark_;
  os::Time now_;
  unsigned attempt_;
  os::Time look_again_ = os::kNever;
};

}  // namespace

RepairPlan plan_repair(const Index& index, const Mark& mark, os::Time now, unsigned attempt) {
  return Planner(index, mark, now, attempt).plan();
}

bool is_safe_from_drain(const Index& index, const Mark& mark, const Recorder& draining) {
  bool safe = true;
  const auto check = [&](const Replicated& stored, uint64_t bytes = 0) {
    const bool needed_here = stored.copy_on(draining) != nullptr;
    safe = safe && (!needed_here || (is_spread_enough(index, stored, bytes) &&
                                     !is_only_second_zone(index, stored, draining)));
  };
  for (const KnownHold& hold : mark.holds) {
    if (!hold.ended) check(hold, hold.bytes);
  }
  return safe;
}

size_t marks_it_may_have_unreported(const Index& index, const Recorder& draining) {
  if (!draining.draining || draining.up() || draining.closed()) return 0;
  const os::Time told = draining.drain_heard_of + kSilence;
  const auto lacks_a_copy = [&](const KnownHold& hold) {
    return hold.is_window() && !hold.ended && hold.first_seen > draining.last_heard &&
           hold.first_seen <= told && !hold.copies.empty() && hold.copies.size() < index.copies();
  };
  return std::ranges::count_if(index.marks().all(), [&](const auto& entry) {
    return !draining.marks.contains(entry.first) &&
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
  const std::vector<const Recorder*>& ring = index.fleet().ring();
  const std::vector<const Recorder*>& familiar = wish.familiar;
  if (ring.empty()) return nullptr;
  const size_t near = familiar.empty() ? wish.seed : index.fleet().position(familiar.front()->id);
  const size_t start =
      near % ring.size() + kNeighbourhood * ring.size() - wish.seed % kNeighbourhood;
  // Room to spare is only a wish, and not worth a walk round a large fleet.
  const size_t walk = wish.spare_bytes > 0 ? std::min(ring.size(), kLongestWalk) : ring.size();

  std::vector<const Recorder*> targets;
  const auto gather = [&](Goal goal, double most_share_used) {
    const size_t wanted = wish.attempt == 0 ? 1 : kTargetsTried;
    for (size_t i = 0; i < familiar.size() + walk && targets.size() < wanted; ++i) {
      const Recorder* recorder =
          i < familiar.size() ? familiar[i] : ring[(start + i - familiar.size()) % ring.size()];
      const bool fits = recorder->usable() && recorder->share_used() < most_share_used &&
                        recorder->usage.spare_bytes() >= wish.spare_bytes &&
                        goal.helped_by(recorder->info, spread);
      if (fits && std::ranges::count(targets, recorder) == 0) targets.push_back(recorder);
    }
  };
  // Repair may exceed a share, and a third copy in any zone is better than none.
  gather(index.goal(), 1);
  gather(index.goal(), std::numeric_limits<double>::max());
  if (spread.machines() < index.copies()) {
    gather(index.goal().in_any_zones(), std::numeric_limits<double>::max());
  }
  return targets.empty() ? nullptr : targets[wish.attempt % targets.size()];
}

}  // namespace tickrec::gateway
