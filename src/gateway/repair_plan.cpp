#include "gateway/repair_plan.hpp"

#include <algorithm>
#include <ranges>

#include "gateway/timing.hpp"

namespace tickrec::gateway {
namespace {

// Sessions pick among this many neighbours, so that one recorder's loss is shared out.
constexpr size_t kNeighbourhood = 16;
constexpr size_t kTargetsTried = 4;
constexpr auto kNoTargetPause = 5s;
constexpr auto kReliefPause = 1s;
// Marks move from shares that are fuller than the first to those that are emptier than the second.
constexpr double kCrowded = 0.9;
constexpr double kRoomy = 0.8;
// In a larger fleet, fewer than `copies` machines have room only when nearly all of it is full.
constexpr size_t kMostRecordersPerCopy = 10;

bool is_crowded(const Recorder* recorder) { return recorder->share_used() > kCrowded; }
bool is_roomy(const Recorder* recorder) { return recorder->share_used() < kRoomy; }

// A copy that crowded its new recorder would only be moved on again, or back.
bool has_room_for(const Recorder* recorder, uint64_t bytes) {
  const auto after_bytes = static_cast<double>(recorder->usage.held_bytes() + bytes);
  return is_roomy(recorder) &&
         after_bytes <= kCrowded * static_cast<double>(recorder->usage.share_bytes());
}

bool is_staying(const Copy& copy) { return copy.whole() && !copy.recorder->draining; }

// The copies that count, and will go on counting.
Spread standing(const Replicated& stored) {
  Spread spread;
  for (const Copy& copy : stored.copies) {
    if (is_staying(copy) && copy.recorder->up()) spread.add(copy.recorder->info);
  }
  return spread;
}

// The same, if the recorders that are in their grace come back.
Spread hoped_for(const Replicated& stored) {
  Spread spread;
  for (const Copy& copy : stored.copies) {
    if (is_staying(copy) && copy.recorder->presence != Presence::kGone) {
      spread.add(copy.recorder->info);
    }
  }
  return spread;
}

// Records that a release, or the lack of a mark, has made pointless are left alone.
template <typename Visit>
void for_each_needed_record(const Mark& mark, Visit visit) {
  const bool released = mark.release() != nullptr;
  for (const KnownTombstone& tombstone : mark.tombstones) {
    if (!released || tombstone.record.hold().empty()) visit(tombstone);
  }
  if (released && mark.id != kCluster) return;
  for (const KnownFact& fact : mark.facts) visit(fact);
}

void add_record(protocol::Append& records, const KnownTombstone& tombstone) {
  *records.add_tombstones() = tombstone.record;
}
void add_record(protocol::Append& records, const KnownFact& fact) {
  *records.add_facts() = fact.record;
}

class Planner {
 public:
  Planner(const Index& index, const Mark& mark, os::Time now, unsigned attempt)
      : index_(index), goal_(index.goal()), mark_(mark), now_(now), attempt_(attempt) {}

  RepairPlan plan() {
    std::optional<RepairOrder> order = copy_holds();
    if (!order) order = copy_records();
    if (!order) order = drop_spares();
    if (!order) order = relieve_crowding();
    return {std::move(order), look_again_};
  }

 private:
  // Whether `time` has come. If not, the mark is looked at again when it has.
  bool has_come(os::Time time) {
    if (time > now_) look_again_ = std::min(look_again_, time);
    return time <= now_;
  }

  bool needs_copy(const Replicated& stored) {
    if (goal_.met_by(standing(stored))) return false;
    const Spread present = stored.spread();
    if (goal_.met_by(present))
      return true;  // Only a drain is in the way, so nothing is to wait for.
    if (present.machines() > 1 && goal_.met_by(hoped_for(stored))) return false;
    return stored.lost_a_copy || has_come(stored.first_seen + kGrace);
  }

  // Marks of one session make the same choices, and so go on sharing their bytes.
  size_t seed() const {
    const bool has_session = mark_.session.id().size() == SessionId::kSize;
    return has_session ? std::hash<SessionId>()(SessionId(mark_.session.id()))
                       : std::hash<MarkId>()(mark_.id);
  }

  const Recorder* source_for(const KnownHold& hold) {
    std::vector<const Recorder*> sources;
    for (const Copy& copy : hold.copies) {
      const bool ready = copy.readable() && has_come(copy.recorder->up_since + kSettle);
      if (ready) sources.push_back(copy.recorder);
    }
    return sources.empty() ? nullptr : sources[(seed() + attempt_) % sources.size()];
  }

  // Those that already have some of its bytes.
  std::vector<const Recorder*> familiar_with(const Replicated& stored) const {
    std::vector<const Recorder*> familiar = mark_.holders();
    for (const Copy& copy : stored.copies) familiar.push_back(copy.recorder);
    if (mark_.session.id().size() == SessionId::kSize) {
      if (const Session* session = index_.sessions().find(SessionId(mark_.session.id()))) {
        for (const Session::Part& part : session->parts) familiar.push_back(part.recorder);
      }
    }
    return familiar;
  }

  const Recorder* target_for(const Replicated& stored) {
    const Recorder* target =
        choose_target(index_, standing(stored), familiar_with(stored), seed(), attempt_);
    if (target == nullptr) has_come(now_ + kNoTargetPause);
    return target != nullptr && has_come(target->up_since + kSettle) ? target : nullptr;
  }

  std::optional<RepairOrder> copy_holds() {
    std::vector<const KnownHold*> wanting;
    for (const KnownHold& hold : mark_.holds) {
      if (!hold.ended && needs_copy(hold)) wanting.push_back(&hold);
    }
    std::ranges::sort(wanting, {}, [](const KnownHold* hold) {
      return std::tuple(!hold->is_window(), hold->spread().machines(), hold->id);
    });
    for (const KnownHold* first : wanting) {
      const Recorder* source = source_for(*first);
      const Recorder* target = source != nullptr ? target_for(*first) : nullptr;
      if (target == nullptr) continue;
      RepairOrder order{RepairOrder::Kind::kCopyHolds, source, target,
                        static_cast<unsigned>(first->spread().machines())};
      for (const KnownHold* hold : wanting) {
        const Copy* copy = hold->copy_on(*source);
        const bool helps = hold == first || goal_.helped_by(target->info, standing(*hold));
        if (copy == nullptr || !copy->readable() || !helps) continue;
        order.holds.push_back(hold->id);
        order.bytes += hold->bytes;
      }
      return order;
    }
    return std::nullopt;
  }

  // The gateway has the records themselves, so they need no source.
  std::optional<RepairOrder> copy_records() {
    std::optional<RepairOrder> order;
    for_each_needed_record(mark_, [&](const auto& known) {
      if (!needs_copy(known)) return;
      if (const Recorder* target = order ? nullptr : target_for(known)) {
        order = {RepairOrder::Kind::kCopyRecords, target, target,
                 static_cast<unsigned>(known.spread().machines())};
      }
      if (order && known.copy_on(*order->target) == nullptr) add_record(order->records, known);
    });
    return order;
  }

  // Across as many zones as they can be, even one that takes no new data just now.
  std::vector<const Recorder*> keepers_of(const KnownHold& hold) const {
    std::vector<const Recorder*> candidates;
    for (const Copy& copy : hold.copies) {
      if (is_staying(copy) && copy.recorder->up()) candidates.push_back(copy.recorder);
    }
    std::ranges::sort(candidates, {}, [&](const Recorder* recorder) {
      return std::pair(is_crowded(recorder), std::hash<RecorderId>()(recorder->id) ^ seed());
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
      if (!goal_.met_by(standing(hold))) continue;
      const std::vector<const Recorder*> keepers = keepers_of(hold);
      Spread kept;
      for (const Recorder* keeper : keepers) kept.add(keeper->info);
      for (const Copy& copy : hold.copies) {
        const Recorder* spare = copy.recorder;
        if (!spare->up() || std::ranges::count(keepers, spare) > 0) continue;
        if (kept.zones() < goal_.machines && !kept.has_zone(spare->info)) continue;  // Rule 14.
        // Without the pause, a gateway that cannot hear a holder would replace it for ever.
        const bool is_relief = is_crowded(spare) && !std::ranges::all_of(keepers, is_crowded);
        const os::Duration pause = is_relief ? kReliefPause : kGrace;
        if (!spare->draining && !has_come(hold.last_copied + pause)) continue;
        if (!order) {
          order = {RepairOrder::Kind::kDropSpares, spare, spare, index_.copies() + 1};
          order->keepers = keepers;
        }
        if (order->actor == spare && order->keepers == keepers) order->holds.push_back(hold.id);
      }
    }
    return order;
  }

  // One copy more, on a recorder with room, so that a crowded one's becomes the spare.
  std::optional<RepairOrder> relieve_crowding() {
    const auto is_settled = [&](const KnownHold& hold) {
      return hold.ended || (hold.copies.size() == goal_.machines && goal_.met_by(standing(hold)));
    };
    if (!needs_balancing(index_) || !std::ranges::all_of(mark_.holds, is_settled))
      return std::nullopt;
    std::optional<RepairOrder> order;
    for (const KnownHold& hold : mark_.holds) {
      if (hold.ended || !has_come(hold.last_copied + kSettle)) continue;
      for (const Copy& copy : hold.copies) {
        const Recorder* target = is_crowded(copy.recorder) ? stand_in_for(copy, hold) : nullptr;
        if (target == nullptr) continue;
        if (!order)
          order = {RepairOrder::Kind::kCopyHolds, copy.recorder, target, index_.copies() + 2};
        if (order->actor != copy.recorder || order->target != target) continue;
        order->holds.push_back(hold.id);
        order->bytes += hold.bytes;
      }
    }
    if (order) order->batch = seed();
    return order;
  }

  const Recorder* stand_in_for(const Copy& leaving, const KnownHold& hold) const {
    Spread others;
    for (const Copy& copy : hold.copies) {
      if (&copy != &leaving) others.add(copy.recorder->info);
    }
    const Goal as_now{goal_.machines, standing(hold).zones()};
    std::vector<const Recorder*> candidates = familiar_with(hold);
    const std::vector<const Recorder*>& ring = index_.fleet().ring();
    for (size_t i = 0; i < ring.size(); ++i)
      candidates.push_back(ring[(seed() + attempt_ + i) % ring.size()]);
    const auto found = std::ranges::find_if(candidates, [&](const Recorder* recorder) {
      return recorder->usable() && has_room_for(recorder, hold.bytes) &&
             as_now.helped_by(recorder->info, others);
    });
    return found == candidates.end() ? nullptr : *found;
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

bool needs_balancing(const Index& index) {
  const std::vector<const Recorder*>& ring = index.fleet().ring();
  if (ring.size() > kMostRecordersPerCopy * index.copies()) return false;
  Spread with_room;
  for (const Recorder* recorder : ring) {
    if (!is_crowded(recorder)) with_room.add(recorder->info);
  }
  return with_room.machines() < size_t{2} * index.copies() &&
         std::ranges::any_of(ring, is_crowded) && std::ranges::any_of(ring, is_roomy);
}

std::set<MarkId> marks_to_balance(const Index& index) {
  std::set<MarkId> marks;
  if (!needs_balancing(index)) return marks;
  for (const Recorder* recorder : index.fleet().ring()) {
    if (is_crowded(recorder)) marks.insert(recorder->marks.begin(), recorder->marks.end());
  }
  return marks;
}

bool is_safe_from_drain(const Index& index, const Mark& mark, const Recorder& draining) {
  bool safe = true;
  const auto check = [&](const Replicated& stored) {
    const bool needed_here = stored.copy_on(draining) != nullptr;
    safe = safe && (!needed_here || index.goal().met_by(standing(stored)));
  };
  for (const KnownHold& hold : mark.holds) {
    if (!hold.ended) check(hold);
  }
  for_each_needed_record(mark, check);
  return safe;
}

std::optional<SessionOrder> plan_session_repair(const Index& index, const Session& session,
                                                const StepSet& lost, unsigned attempt) {
  std::vector<const Recorder*> familiar;
  for (const Session::Part& part : session.parts) familiar.push_back(part.recorder);
  for (size_t i = 0; i < session.parts.size(); ++i) {
    const Session::Part& source = session.parts[(i + attempt) % session.parts.size()];
    if (!source.recorder->up()) continue;
    const StepSet available = lost.within(source.kept);
    for (const StepRange steps : available.ranges() | std::views::reverse) {
      Spread spread;
      for (const Session::Part& part : session.parts) {
        const bool counts = part.recorder->up() && !part.recorder->draining;
        if (counts && part.kept.covers(steps)) spread.add(part.recorder->info);
      }
      if (spread.machines() >= index.copies()) continue;
      const size_t seed = std::hash<SessionId>()(session.id);
      if (const Recorder* target = choose_target(index, spread, familiar, seed, attempt)) {
        return SessionOrder{source.recorder, target, steps, source.bytes};
      }
    }
  }
  return std::nullopt;
}

const Recorder* choose_target(const Index& index, const Spread& spread,
                              const std::vector<const Recorder*>& familiar, size_t seed,
                              unsigned attempt) {
  const std::vector<const Recorder*>& ring = index.fleet().ring();
  if (ring.empty()) return nullptr;
  const size_t near = familiar.empty() ? seed : index.fleet().position(familiar.front()->id);
  const size_t start = near % ring.size() + kNeighbourhood * ring.size() - seed % kNeighbourhood;

  std::vector<const Recorder*> targets;
  const auto gather = [&](Goal goal, double most_share_used) {
    const size_t wanted = attempt == 0 ? 1 : kTargetsTried;
    for (size_t i = 0; i < familiar.size() + ring.size() && targets.size() < wanted; ++i) {
      const Recorder* recorder =
          i < familiar.size() ? familiar[i] : ring[(start + i - familiar.size()) % ring.size()];
      const bool fits = recorder->usable() && recorder->share_used() < most_share_used &&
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
  return targets.empty() ? nullptr : targets[attempt % targets.size()];
}

}  // namespace tickrec::gateway
