#include "gateway/repair/balance.hpp"

#include <algorithm>

#include "gateway/index/timing.hpp"

namespace tickrec::gateway {
namespace {

constexpr size_t kRecordersInRound = 10;
constexpr size_t kRecordersForEachWithRoom = 5;
// Of one recorder in one round. It looks at no more, and takes them to be like the rest.
constexpr size_t kMostMarks = 1000;

double percent_of_share(const Recorder& recorder, unsigned percent) {
  return static_cast<double>(recorder.usage.share_bytes()) * percent / 100;
}

// A copy that crowded its new recorder would only be moved on again, or back.
unsigned fullest_percent(const Recorder& from, const Recorder& to) {
  if (from.nearly_full()) return kCrowdedPercent;
  const double window_bytes =
      std::max(from.usage.largest_window_bytes(), to.usage.largest_window_bytes());
  const double left = kWindowsPercent - window_bytes / std::max(percent_of_share(to, 1), 1.0);
  return static_cast<unsigned>(std::clamp<double>(left, 1, kCrowdedPercent));
}

// So few have room that an F8 may soon be refused, or that they get nearly all the marks.
bool needs_balancing(const Index& index) {
  const std::vector<const Recorder*>& ring = index.fleet().ring();
  std::set<std::string_view> with_room;
  for (const Recorder* recorder : ring) {
    if (!recorder->crowded()) with_room.insert(recorder->info.machine());
  }
  const size_t enough =
      std::max<size_t>(2 * index.copies(), ring.size() / kRecordersForEachWithRoom);
  return with_room.size() < enough;
}

bool is_on(const KnownHold& hold, const Recorder& recorder) {
  const Copy* const copy = hold.copy_on(recorder);
  return !hold.ended && copy != nullptr && copy->is_hot();
}

bool has_spare(const Index& index, const KnownHold& hold) {
  return std::ranges::count_if(hold.copies, &Copy::stands) > index.copies() ||
         hold.standing().machines() > index.copies();
}

// Whether the hold would be spread as well as it is now, with `to` in place of `from`.
bool can_move(const Index& index, const KnownHold& hold, const Recorder& from, const Recorder& to) {
  if (has_spare(index, hold) || !protocol::is_spread_enough(index.fleet(), index.goal(), hold))
    return false;
  Spread others;
  for (const Copy& copy : hold.copies) {
    if (copy.stands() && copy.recorder != &from) others.add(copy.recorder->info);
  }
  for (const auto& packed : hold.packed) packed.add_to(others);
  const Goal goal{index.copies(), hold.standing().zones()};
  return (from.usage.overfull() ? goal.in_two_zones() : goal).helped_by(to.info, others);
}

class Balancer {
 public:
  Balancer(const Index& index, os::Time now, size_t round)
      : index_(index), now_(now), round_(round) {
    std::ranges::copy_if(index.fleet().ring(), std::back_inserter(roomy_), &Recorder::roomy);
  }

  Moves moves;

  // Returns whether its largest window would then fit again.
  bool relieve(const Recorder& crowded) {
    const double wanted_bytes = crowded.usage.largest_window_bytes();
    const double goal_bytes = crowded.nearly_full()
                                  ? percent_of_share(crowded, kRoomyPercent)
                                  : percent_of_share(crowded, kCrowdedPercent) - wanted_bytes;
    const double held_bytes = crowded.usage.held_bytes();
    const double left_bytes = move(crowded, Shelf::kShare, held_bytes, held_bytes - goal_bytes);
    return goal_bytes + left_bytes + wanted_bytes <= percent_of_share(crowded, kWindowsPercent);
  }

  void relieve_bin(const Recorder& recorder) {
    const protocol::Usage& usage = recorder.usage;
    move(recorder, Shelf::kBin, static_cast<double>(usage.all_held_bytes()) - usage.held_bytes(),
         usage.excess_bin_bytes());
  }

 private:
  enum class Shelf : uint8_t { kShare, kBin };

  // Marks share bytes, so what one frees is taken to be its part of all that is on the shelf.
  // Returns what is left of the excess.
  double move(const Recorder& from, Shelf shelf, double shelf_bytes, double excess_bytes) {
    const auto is_on_shelf = [&](const Mark& likeness) {
      return likeness.is_binned() == (shelf == Shelf::kBin) &&
             std::ranges::any_of(likeness.holds,
                                 [&](const auto& hold) { return is_on(hold, from); });
    };
    std::vector<const Mark*> marks = some_marks(from, is_on_shelf);
    double unshared_bytes = 0;
    for (const Mark* mark : marks) unshared_bytes += bytes_of(*mark);
    if (!marks.empty()) {
      unshared_bytes *= static_cast<double>(index_.marks().count(is_on_shelf, &from)) /
                        static_cast<double>(marks.size());
    }
    const double weight = shelf_bytes / std::max(unshared_bytes, 1.0);

    std::erase_if(marks, [&](const Mark* mark) {
      const bool leaving = is_leaving(*mark, from);
      if (leaving) excess_bytes -= weight * bytes_of(*mark);
      return leaving;
    });
    for (const Mark* mark : marks) {
      if (excess_bytes <= 0) break;
      const Recorder* target = is_at_rest(*mark) ? target_for(*mark, from) : nullptr;
      if (target == nullptr) continue;
      moves[mark->id] = {from.id, target->id};
      arriving_bytes_[target] += weight * bytes_of(*mark);
      excess_bytes -= weight * bytes_of(*mark);
    }
    return excess_bytes;
  }

  // Those that share the most are side by side, since a move frees little until they follow.
  std::vector<const Mark*> some_marks(const Recorder& recorder, const LikenessTest& test) const {
    std::vector<const Mark*> marks;
    for (const MarkId& id : index_.marks().sample(test, recorder, kMostMarks, round_)) {
      if (const Mark* mark = index_.marks().find(id)) marks.push_back(mark);
    }
    std::ranges::sort(marks, {}, [](const Mark* mark) {
      return std::tuple(BytesView(mark->session.id()), mark->info.step(), mark->id);
    });
    return marks;
  }

  bool is_leaving(const Mark& mark, const Recorder& recorder) const {
    return std::ranges::any_of(mark.holds, [&](const KnownHold& hold) {
      return is_on(hold, recorder) && has_spare(index_, hold);
    });
  }

  bool is_at_rest(const Mark& mark) const {
    return !moves.contains(mark.id) && std::ranges::all_of(mark.holds, [&](const KnownHold& hold) {
      return hold.ended || hold.last_copied + kSettle <= now_;
    });
  }

  const Recorder* target_for(const Mark& mark, const Recorder& from) {
    std::vector<const Recorder*> candidates = wish_for(index_, mark, 0).familiar;
    for (size_t i = 0; i < roomy_.size(); ++i)
      candidates.push_back(roomy_[(mark.batch() + i) % roomy_.size()]);
    const auto found = std::ranges::find_if(candidates, [&](const Recorder* to) {
      // A released mark gets only what is left of a share, so that it costs no press a purge.
      const uint64_t taken_bytes =
          std::max(to->usage.held_bytes(), mark.is_binned() ? to->usage.all_held_bytes() : 0);
      const double after_bytes = taken_bytes + arriving_bytes_[to] + bytes_of(mark);
      return after_bytes <= percent_of_share(*to, fullest_percent(from, *to)) &&
             order_for(index_, mark, {from.id, to->id});
    });
    return found == candidates.end() ? nullptr : *found;
  }

  const Index& index_;
  os::Time now_;
  size_t round_;
  std::vector<const Recorder*> roomy_;
  std::map<const Recorder*, double> arriving_bytes_;
};

}  // namespace

Moves plan_moves(const Index& index, os::Time now, size_t round) {
  // One that is past its share, by repair or a lowered budget, is relieved however many have room.
  // It may be too full to take data, and so not be on the ring.
  const bool few_have_room = needs_balancing(index);
  const auto is_crowded = [&](const Recorder& recorder) {
    return few_have_room ? recorder.crowded() : recorder.share_used() > 1;
  };
  std::vector<const Recorder*> crowded;
  for (const auto& [id, recorder] : index.fleet().all()) {
    const bool wanted = is_crowded(recorder) || recorder.usage.excess_bin_bytes() > 0;
    if (wanted && recorder.up() && !recorder.draining) crowded.push_back(&recorder);
  }
  if (crowded.empty() || std::ranges::none_of(index.fleet().ring(), &Recorder::roomy)) return {};
  const size_t first = crowded.size() > kRecordersInRound ? round * kRecordersInRound : 0;
  Balancer balancer(index, now, round);
  for (size_t i = 0; i < std::min(crowded.size(), kRecordersInRound); ++i) {
    const Recorder& recorder = *crowded[(first + i) % crowded.size()];
    if (recorder.usage.excess_bin_bytes() > 0) balancer.relieve_bin(recorder);
    if (!is_crowded(recorder)) continue;
    // Marks are moved for one large window only if that makes it fit.
    if (recorder.nearly_full() || Balancer(balancer).relieve(recorder)) balancer.relieve(recorder);
  }
  return std::move(balancer.moves);
}

std::optional<RepairOrder> order_for(const Index& index, const Mark& mark, const Move& move) {
  const Recorder* from = index.fleet().find(move.from);
  const Recorder* to = index.fleet().find(move.to);
  if (from == nullptr || to == nullptr || !from->up() || !to->usable() || !to->roomy())
    return std::nullopt;
  RepairOrder order{{from, to, mark.batch()}, RepairOrder::Kind::kMoveHolds};
  order.up_to_percent = fullest_percent(*from, *to);
  for (const KnownHold& hold : mark.holds) {
    if (!is_on(hold, *from) || !can_move(index, hold, *from, *to)) continue;
    order.holds.push_back(hold.id);
    order.bytes += hold.bytes;
  }
  return order.holds.empty() ? std::nullopt : std::optional(std::move(order));
}

}  // namespace tickrec::gateway
