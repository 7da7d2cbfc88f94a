#pragma once

#include <algorithm>
#include <functional>
#include <limits>

#include "format/records.hpp"
#include "protocol/copies.hpp"

// What to repair next. Gateways and recorders that know the same copies make the same plan, so two
// that repair one mark at once make one copy, not two.
//
// A `Hold` is a Replicated<Recorder> with an `id`, a `purpose` and its `bytes`. A `Fleet` has:
//   ring()                    the usable recorders, in order of id
//   silent()                  how many recorders are not up
//   all_running_since(time)   whether all are up, and none has restarted since
namespace tickrec::protocol {

// The most urgent first. What was acknowledged is small beside the holds that followed it.
enum class RepairKind : uint8_t {
  kCopyWindows,
  kCopyWidenings,
  kCopyFollowUps,
  kDropSpares,
  kMoveHolds
};

template <typename Recorder>
struct RepairStep {
  RepairKind kind;
  size_t copies_left = 0;                // Within a kind, fewest first.
  std::vector<const Recorder*> actors;   // The first should take it, and any of them could.
  const Recorder* target;                // Who gains or loses a copy.
  std::vector<const Recorder*> keepers;  // Of a drop: who must confirm their copies.
  std::vector<HoldId> holds;
  uint64_t bytes = 0;  // Of a copy.
  // Of a drop: the notes that stand in for keepers, each with who must confirm it.
  using Notes = std::vector<std::pair<HoldId, std::vector<const Recorder*>>>;
  Notes notes;
};

template <typename Recorder>
struct Wish {
  // They already have some of the bytes, and come first. Then come those near them on the ring,
  // which are likely to have the same map.
  std::vector<const Recorder*> familiar;
  size_t seed = 0;       // Equal for the marks of one session, so that they go on sharing bytes.
  unsigned attempt = 0;  // Each after the first tries other recorders.
  uint64_t spare_bytes = 0;  // It must take this much without evicting.
  uint64_t hold_bytes = 0;   // Of the hold that is to be copied, if it is one.
  bool shuns_tight = false;  // One that is tight would pass the copy over.
  // Not on the ring. For a hold that is short of machines, or of a second zone.
  std::vector<const Recorder*> last_resorts;
};

constexpr size_t kTargetsTried = 4;

// Where `id` is on the ring, or would be.
template <typename Recorder>
size_t position_on(const std::vector<const Recorder*>& ring, const RecorderId& id) {
  return std::ranges::lower_bound(ring, id, {}, &Recorder::id) - ring.begin();
}

// Where to add a copy to `spread`, or null. Attempts come in rounds of kTargetsTried, and each
// round starts further along the ring.
template <typename Fleet, typename Recorder>
const Recorder* choose_target(const Fleet& fleet, Goal goal, const Spread& spread,
                              const Wish<Recorder>& wish) {
  // Sessions pick among this many neighbours, so that one recorder's loss is shared out.
  constexpr size_t kNeighbourhood = 16;
  constexpr size_t kLongestWalk = 64;
  const std::vector<const Recorder*>& ring = fleet.ring();
  const std::vector<const Recorder*>& familiar = wish.familiar;
  const size_t turn = wish.attempt % kTargetsTried;
  const size_t near = familiar.empty() ? wish.seed : position_on(ring, familiar.front()->id);
  const size_t start = near % std::max<size_t>(ring.size(), 1) + kNeighbourhood * ring.size() -
                       wish.seed % kNeighbourhood + (wish.attempt - turn);
  // Room to spare is only a wish, and not worth a walk round a large fleet.
  const size_t walk = wish.spare_bytes > 0 ? std::min(ring.size(), kLongestWalk) : ring.size();
  const size_t wanted = wish.attempt == 0 ? 1 : kTargetsTried;

  std::vector<const Recorder*> targets;
  const auto gather = [&](const auto& is_wanted) {
    for (size_t i = 0; i < familiar.size() + walk && targets.size() < wanted; ++i) {
      const Recorder* recorder =
          i < familiar.size() ? familiar[i] : ring[(start + i - familiar.size()) % ring.size()];
      const bool fits = recorder->usable() && recorder->usage.spare_bytes() >= wish.spare_bytes &&
                        !(wish.shuns_tight && recorder->usage.tight()) && is_wanted(recorder);
      if (fits && std::ranges::count(targets, recorder) == 0) targets.push_back(recorder);
    }
  };
  const auto helps = [&](const Recorder* one) { return goal.helped_by(one->info, spread); };
  const auto adds_machine = [&](const Recorder* one) {
    return spread.machines() < goal.machines && !spread.has_machine(one->info);
  };
  const auto has_room = [&](const Recorder* one) { return one->has_room_for(wish.hold_bytes); };

  // Repair may exceed a share, and a third copy in any zone is better than none.
  gather([&](const Recorder* one) { return helps(one) && one->share_used() < 1; });
  gather(helps);
  const bool has_left_out_zones = targets.size() == wanted;
  gather(adds_machine);
  for (size_t i = 0; i < wish.last_resorts.size() && targets.size() < wanted; ++i) {
    const Recorder* full = wish.last_resorts[(i + wish.attempt - turn) % wish.last_resorts.size()];
    if (adds_machine(full) || (spread.zones() < 2 && helps(full))) targets.push_back(full);
  }
  if (targets.empty()) return nullptr;
  const Recorder* const target = targets[wish.attempt % targets.size()];
  if (turn + 1 < kTargetsTried) return target;

  // The rest of the round has failed, so its last turn goes to one that is unlike them.
  targets.clear();
  const auto is_elsewhere = [&](const Recorder* one) { return adds_machine(one) && !helps(one); };
  if (has_left_out_zones)
    gather([&](const Recorder* one) { return is_elsewhere(one) && has_room(one); });
  if (targets.empty() && !has_room(target))
    gather([&](const Recorder* one) { return (helps(one) || adds_machine(one)) && has_room(one); });
  if (targets.empty() && has_left_out_zones) gather(is_elsewhere);
  return targets.empty() ? target : targets[wish.attempt / kTargetsTried % targets.size()];
}

// A third zone is waited for only if it has room, since it may be full for good.
template <typename Fleet, typename Hold>
bool is_spread_enough(const Fleet& fleet, Goal goal, const Hold& hold) {
  const Spread spread = hold.standing();
  if (goal.met_by(spread)) return true;
  return goal.in_two_zones().met_by(spread) &&
         std::ranges::none_of(fleet.ring(), [&](const RecorderCondition* recorder) {
           return recorder->roomy() && goal.helped_by(recorder->info, spread) &&
                  recorder->has_room_for(hold.bytes) &&
                  recorder->usage.held_bytes() + hold.bytes <= recorder->usage.share_bytes();
         });
}

// Plans the next step for the holds of one mark. It borrows what it is given.
template <typename Fleet, typename Hold, typename Recorder>
class RepairPlanner {
 public:
  using Step = RepairStep<Recorder>;

  RepairPlanner(const Fleet& fleet, Goal goal, std::vector<const Hold*> holds, Wish<Recorder> wish,
                os::Time now)
      : fleet_(fleet), goal_(goal), holds_(std::move(holds)), wish_(std::move(wish)), now_(now) {}

  std::optional<Step> plan() {
    std::optional<Step> step = copy_holds(Need::kPressing);
    // A full zone may refuse a copy for ever, so spares do not wait for that.
    if (!step) step = drop_spares();
    if (!step) step = copy_holds(Need::kAny);
    return step;
  }
  // If there was no step: when there may be one, even if nothing is heard in the meantime.
  os::Time look_again() const { return look_again_; }

 private:
  using Kind = RepairKind;
  // Pressing is whatever a drain would wait for.
  enum class Need : uint8_t { kPressing, kAny };

  static constexpr std::chrono::seconds kNoTargetPause{5};
  static constexpr std::chrono::seconds kReliefPause{1};

  static Kind kind_of(const Hold& hold) {
    if (hold.purpose == format::Hold::WINDOW || hold.purpose == format::Hold::PACKED)
      return Kind::kCopyWindows;
    return format::is_window(hold.purpose) ? Kind::kCopyWidenings : Kind::kCopyFollowUps;
  }

  // Whether `time` has come. If not, the mark is looked at again when it has.
  bool has_come(os::Time time) {
    if (time > now_) look_again_ = std::min(look_again_, time);
    return time <= now_;
  }

  bool needs_copy(const Hold& hold, Need need) {
    if (goal_.met_by(hold.standing())) return false;
    if (need == Need::kPressing && is_spread_enough(fleet_, goal_, hold)) return false;
    const Spread present = hold.spread();
    if (goal_.met_by(present))
      return true;  // Only a drain is in the way, so nothing is to wait for.
    if (present.machines() > 1 && goal_.met_by(hold.hoped_for())) return false;
    // Its maker has finished, so there is nobody to wait for.
    if (hold.purpose == format::Hold::PACKED && !hold.from_listing) return true;
    if (present.machines() == 1 && hold.copies.size() >= goal_.machines) return true;
    if (hold.lost_a_copy || has_come(hold.first_seen + kGrace)) return true;
    // What is short at first sight may have been so for long, unless a holder has yet to answer.
    if (!hold.from_listing) return false;
    has_come(now_ + kSettle);
    return fleet_.silent() == 0 && has_come(hold.first_seen + kSettle) &&
           !is_left_to_its_maker(hold);
  }

  // A copy can vanish unseen only with its recorder's process. If none has restarted since a new
  // hold was made, the missing copy is yet to come. Ages arrive late, hence the margin.
  bool is_left_to_its_maker(const Hold& hold) {
    return hold.made && !has_come(*hold.made + kGrace) &&
           fleet_.all_running_since(*hold.made - kSettle);
  }

  std::vector<const Recorder*> sources_for(const Hold& hold) {
    std::vector<const Recorder*> sources;
    for (const auto& copy : hold.copies) {
      const bool ready = copy.readable() && has_come(copy.recorder->up_since + kSettle);
      if (ready) sources.push_back(copy.recorder);
    }
    // A failing disk is tried only if there is no other.
    const auto is_up = std::mem_fn(&Recorder::up);
    if (std::ranges::any_of(sources, is_up)) std::erase_if(sources, std::not_fn(is_up));
    const auto is_hot = [&](const Recorder* source) { return hold.copy_on(*source)->is_hot(); };
    if (std::ranges::any_of(sources, is_hot)) std::erase_if(sources, std::not_fn(is_hot));
    if (!sources.empty())
      std::ranges::rotate(sources, sources.begin() + (wish_.seed + wish_.attempt) % sources.size());
    return sources;
  }

  const Recorder* target_for(const Hold& hold) {
    // A last copy does not wait for one that has just started, if another will do.
    const size_t tries = hold.spread().machines() == 1 ? kTargetsTried : 1;
    Wish<Recorder> wish = wish_;
    wish.hold_bytes = hold.bytes;
    for (; wish.attempt < wish_.attempt + tries; ++wish.attempt) {
      const Recorder* target = choose_target(fleet_, goal_, hold.standing(), wish);
      if (target == nullptr) break;
      if (has_come(target->up_since + kSettle)) return target;
    }
    has_come(now_ + kNoTargetPause);
    return nullptr;
  }

  std::optional<Step> copy_holds(Need need) {
    std::vector<const Hold*> wanting;
    for (const Hold* hold : holds_) {
      if (needs_copy(*hold, need)) wanting.push_back(hold);
    }
    // A copy that would only add a third zone comes last.
    const Goal least = goal_.in_two_zones();
    std::ranges::sort(wanting, {}, [&](const Hold* hold) {
      return std::tuple(least.met_by(hold->standing()), hold->has_failed_packs(), kind_of(*hold),
                        hold->spread().machines(), hold->id);
    });
    for (const Hold* first : wanting) {
      const std::vector<const Recorder*> sources = sources_for(*first);
      const Recorder* target = sources.empty() ? nullptr : target_for(*first);
      if (target == nullptr) continue;
      Step step{kind_of(*first), first->spread().machines(), sources, target};
      for (const Hold* hold : wanting) {
        const auto* copy = hold->copy_on(*sources.front());
        if (kind_of(*hold) != step.kind || hold->has_failed_packs() != first->has_failed_packs())
          continue;
        const bool helps = hold == first || goal_.helped_by(target->info, hold->standing());
        if (copy == nullptr || !copy->readable() || !helps) continue;
        step.holds.push_back(hold->id);
        step.bytes += hold->bytes;
      }
      return step;
    }
    return std::nullopt;
  }

  // Rule 51: those whose keys are on enough machines. It adds their stores to `spread`.
  typename Step::Notes notes_of(const Hold& hold, Spread& spread) const {
    typename Step::Notes notes;
    for (const PackedCopy<Recorder>& packed : hold.packed) {
      std::vector<const Recorder*> keepers;
      Spread keys;
      for (const auto& key : packed.keys) {
        if (!key.stands()) continue;
        keepers.push_back(key.recorder);
        keys.add(key.recorder->info);
      }
      const size_t before = spread.machines();
      if (packed.note && keys.machines() >= goal_.machines) packed.add_to(spread);
      if (spread.machines() > before) notes.emplace_back(*packed.note, std::move(keepers));
    }
    return notes;
  }

  // Across as many zones as they can be, even one that takes no new data just now. It adds them to
  // `spread`.
  std::vector<const Recorder*> keepers_of(const Hold& hold, Spread& spread) const {
    const auto is_overfull = [](const Recorder* recorder) { return recorder->usage.overfull(); };
    std::vector<const Recorder*> candidates;
    Spread without_overfull = spread;
    for (const auto& copy : hold.copies) {
      if (!copy.stands()) continue;
      candidates.push_back(copy.recorder);
      if (!is_overfull(copy.recorder)) without_overfull.add(copy.recorder->info);
    }
    if (Goal{goal_.machines, 2}.met_by(without_overfull)) std::erase_if(candidates, is_overfull);
    std::ranges::sort(candidates, {}, [&](const Recorder* recorder) {
      // Room for a large window is made on one recorder at a time, in the balancer's order.
      const size_t urgency = recorder->crowded() && !recorder->nearly_full()
                                 ? SIZE_MAX - position_on(fleet_.ring(), recorder->id)
                                 : 0;
      return std::tuple(recorder->usage.excess_bin_bytes() > 0, recorder->nearly_full(), urgency,
                        !recorder->roomy(), std::hash<RecorderId>()(recorder->id) ^ wish_.seed);
    });
    std::vector<const Recorder*> keepers;
    for (const Goal goal : {Goal{goal_.machines, goal_.machines}, goal_.in_any_zones()}) {
      for (const Recorder* candidate : candidates) {
        if (spread.machines() >= goal.machines || !goal.helped_by(candidate->info, spread))
          continue;
        keepers.push_back(candidate);
        spread.add(candidate->info);
      }
    }
    return keepers;
  }

  std::optional<Step> drop_spares() {
    std::optional<Step> step;
    for (const Hold* each : holds_) {
      const Hold& hold = *each;
      if (hold.copies.size() <= goal_.machines && hold.packed.empty()) continue;
      if (!is_spread_enough(fleet_, goal_, hold)) continue;
      Spread kept;
      const typename Step::Notes notes = notes_of(hold, kept);
      const std::vector<const Recorder*> keepers = keepers_of(hold, kept);
      if (kept.machines() < goal_.machines && !hold.packed.empty()) continue;
      for (const auto& copy : hold.copies) {
        const Recorder* spare = copy.recorder;
        if (!spare->up() || !copy.is_hot() || std::ranges::count(keepers, spare) > 0) continue;
        const Goal all_zones{goal_.machines, goal_.machines};
        const size_t zones = (spare->usage.overfull() ? all_zones.in_two_zones() : all_zones).zones;
        if (kept.zones() < zones && !kept.has_zone(spare->info)) continue;  // Rule 14.
        // Without the pause, a gateway that cannot hear a holder would replace it for ever.
        const bool is_relief =
            (spare->crowded() && !std::ranges::all_of(keepers, &Recorder::crowded)) ||
            (spare->nearly_full() && !std::ranges::all_of(keepers, &Recorder::nearly_full));
        const os::Duration pause = is_relief ? kReliefPause : kGrace;
        const bool press_may_wait = is_relief && !spare->nearly_full() && fleet_.silent() == 0;
        if (!spare->draining && !press_may_wait && !has_come(hold.last_copied + pause)) continue;
        if (!step)
          step = Step{Kind::kDropSpares, goal_.machines, {spare}, spare, keepers, {}, 0, notes};
        if (step->target == spare && step->keepers == keepers && step->notes == notes)
          step->holds.push_back(hold.id);
      }
    }
    return step;
  }

  const Fleet& fleet_;
  const Goal goal_;
  const std::vector<const Hold*> holds_;
  const Wish<Recorder> wish_;
  const os::Time now_;
  os::Time look_again_ = os::kNever;
};

}  // namespace tickrec::protocol
