#include "simulation/wiretap.hpp"

#include <xxhash.h>

#include <algorithm>

#include "protocol/rpc.hpp"

namespace tickrec::simulation {

using namespace protocol;

Wiretap::Wiretap(Studio& studio, Referee& referee) : studio_(studio), referee_(referee) {
  studio.universe.wires.on_reply = std::bind_front(&Wiretap::on_reply, this);
}

template <typename... Requests>
void Wiretap::dispatch(const Call& call, const Bytes& frame) {
  const auto judge = [&]<typename Request>(const std::optional<Request>& request) {
    if (!request) return;
    on(call, *request, format::parse<typename Request::Reply>(detail::open_reply(frame), "it"));
  };
  (judge(request_in<Requests>(call.payload)), ...);
}

void Wiretap::on_reply(const Call& call, const Bytes& frame) {
  uint64_t& fingerprint = referee_.verdict.fingerprint;
  const uint64_t time = studio_.universe.now().time_since_epoch().count();
  // A status has maps, whose order in the bytes follows from addresses.
  const size_t hashed = request_in<GetStatus>(call.payload) ? 0 : frame.size();
  fingerprint = XXH3_64bits_withSeed(frame.data(), hashed, fingerprint ^ time);
  if (frame.front() != 0) return;
  if (request_in<LocateSteps>(call.payload)) referee_.reach("steps were located");
  dispatch<Keep, Append, ReleaseMarks, DropSpares, Inventory, ListHolds, ConfirmHolds, LocateMark,
           SearchMarks>(call, frame);
}

sim::Storage& Wiretap::disk_of(const os::Address& recorder) {
  return studio_.universe.storage(studio_.recorder_at(recorder).machine);
}

void Wiretap::on(const Call& call, const Keep& keep, const Keep::Reply& reply) {
  const HoldId id(keep.hold().id());
  const MarkId mark(keep.hold().mark().id());
  SeenHold& seen =
      referee_.holds.try_emplace(id, keep.hold(), studio_.universe.now()).first->second;
  seen.asked.insert(call.to);
  referee_.require(seen.hold.SerializeAsString() == keep.hold().SerializeAsString(),
                   "rule 11: two attempts for mark {} share a hold id", mark);
  kept_at_[{call.to, id}] = studio_.universe.now();
  if (reply.answer() == Keep::Reply::SHARE_FULL) {
    referee_.reach("a share was full");
    seen.full.insert(call.to);
    if (keep.repair()) referee_.repair_refused = studio_.universe.now();
  }
  if (keep.repair()) follow_repair(call.to, id, reply);
  if (reply.answer() != Keep::Reply::HELD) return;
  referee_.require(!studio_.clone_options.contains(call.to),
                   "rule 30: {}, a copy of another server, took mark {}", call.to, mark);
  const auto tombstone = tombstones_[mark].find(call.to);
  referee_.require(
      tombstone == tombstones_[mark].end() || tombstone->second < studio_.booted.at(call.to),
      "rule 12: {} held mark {} after it confirmed its release", call.to, mark);
  if (keep.repair()) {
    referee_.reach("a hold was repaired");
  } else {
    seen.confirmed.insert(call.to);
    check_share(call.to, id, reply);
  }
  // Follow-ups take the same path and are many. The audit reads what is left of them.
  const auto purpose = keep.hold().purpose();
  if (purpose == format::Hold::WINDOW || purpose == format::Hold::WIDENED)
    check_durable(call.to, id, mark);
}

void Wiretap::follow_repair(const os::Address& recorder, const HoldId& hold,
                            const Keep::Reply& reply) {
  if (reply.answer() == Keep::Reply::MISSING) {
    referee_.reach("a repair was under way");
    evicted_before_repair_.try_emplace({recorder, hold}, evicted_bytes_[recorder]);
  } else if (const auto before = evicted_before_repair_.extract({recorder, hold})) {
    if (reply.answer() == Keep::Reply::HELD && evicted_bytes_[recorder] > before.mapped())
      referee_.reach("a repair met an eviction");
  }
}

void Wiretap::check_share(const os::Address& recorder, const HoldId& hold,
                          const Keep::Reply& reply) {
  // Asked again, a recorder rightly repeats its answer, whatever repair has added since.
  if (!within_share_.emplace(reply.recorder().id(), hold).second) return;
  const recorder::RecorderOptions& options = studio_.recorder_at(recorder);
  const double share_bytes = options.mark_share * static_cast<double>(options.budget_bytes);
  referee_.require(static_cast<double>(reply.held_bytes()) <= share_bytes,
                   "rule 13: {} took hold {} while past its share", recorder, hold);
}

void Wiretap::check_durable(const os::Address& recorder, const HoldId& hold, const MarkId& mark) {
  if (referee_.has_hidden_rot(recorder)) return;
  const Remains remains = autopsy(disk_of(recorder).durable_copy(), studio_.recorder_at(recorder),
                                  [&](const HoldId& id) { return id == hold; });
  const bool ended = remains.released.contains(mark) || remains.withdrawn.contains(hold);
  referee_.require(!ended, "rule 12: {} held mark {} in spite of a tombstone", recorder, mark);
  referee_.require(ended || remains.holds.contains(hold),
                   "rule 10: {} said that it held mark {}, but would not after a power loss",
                   recorder, mark);
}

void Wiretap::on(const Call& call, const Append& append, const Append::Reply& /*reply*/) {
  std::vector<MarkId> released;
  for (const format::Tombstone& tombstone : append.tombstones()) {
    check_tombstone(call, tombstone);
    if (tombstone.hold().empty()) released.emplace_back(tombstone.mark());
  }
  for (const MarkId& mark : released) {
    tombstones_[mark][call.to] = studio_.universe.now();
    if (referee_.promises.contains(mark))
      referee_.promises.at(mark).confirmed_release.insert(call.to);
  }
  if (released.empty() || referee_.has_hidden_rot(call.to)) return;
  const Remains remains = autopsy(disk_of(call.to).durable_copy(), studio_.recorder_at(call.to),
                                  [](const HoldId&) { return false; });
  for (const MarkId& mark : released) {
    referee_.require(remains.released.contains(mark),
                     "rule 12: {} confirmed the release of {} before it was synced", call.to, mark);
  }
}

void Wiretap::check_tombstone(const Call& call, const format::Tombstone& tombstone) {
  const MarkId mark(tombstone.mark());
  if (tombstone.hold().empty()) {
    return referee_.require(referee_.is_released(mark),
                            "rule 11: {} released mark {}, which nobody asked for", call.from,
                            mark);
  }
  const auto seen = referee_.holds.find(HoldId(tombstone.hold()));
  if (seen == referee_.holds.end()) return;
  referee_.reach("a hold was withdrawn");
  referee_.require(!seen->second.acknowledged,
                   "rule 11: {} withdrew an acknowledged hold of mark {}", call.from, mark);
  seen->second.withdrawn = true;
}

void Wiretap::on(const Call& /*call*/, const ReleaseMarks& release,
                 const ReleaseMarks::Reply& /*reply*/) {
  for (const std::string& hex : release.marks()) {
    const MarkId mark = MarkId::parse(hex);
    referee_.reach("released");
    referee_.promises.at(mark).release_acknowledged = true;
    released_at_.try_emplace(mark, studio_.universe.now());
    std::set<os::Address> confirmed;
    for (const auto& [recorder, time] : tombstones_[mark]) confirmed.insert(recorder);
    referee_.require(referee_.spread_enough(confirmed, 0),
                     "rule 12: the release of {} was acknowledged on too few machines", mark);
  }
}

void Wiretap::on(const Call& call, const DropSpares& drop, const DropSpares::Reply& /*reply*/) {
  referee_.reach("a spare copy was dropped");
  if (referee_.is_released(MarkId(drop.mark()))) return;
  for (const Bytes& raw : drop.holds()) {
    const HoldId id(raw);
    const auto seen = referee_.holds.find(id);
    if (seen == referee_.holds.end() || !seen->second.acknowledged) continue;
    // A drop is not synced, so the disks are read as they are now.
    std::set<os::Address> left = seen->second.asked;
    left.insert(listed_by_[id].begin(), listed_by_[id].end());
    std::erase_if(left, [&](const os::Address& holder) {
      return !referee_.recently_harmed(holder) &&
             autopsy(disk_of(holder).copy(), studio_.recorder_at(holder), [&](const HoldId& hold) {
               return hold == id;
             }).holds.empty();
    });
    referee_.require(referee_.spread_enough(left), "rule 14: a drop on {} left hold {} only on {}",
                     call.to, id, fmt::join(left, ", "));
  }
}

void Wiretap::on(const Call& /*call*/, const Inventory& inventory, const Inventory::Reply& reply) {
  // A recorder that crashed before it could answer may have the hold all the same.
  for (const HoldEntry& entry : inventory.holds()) {
    listed_by_[HoldId(entry.hold().id())].insert(inventory.recorder().address());
  }
  const auto& counters = inventory.usage().counters();
  evicted_bytes_[inventory.recorder().address()] = counters.at("evicted_bytes");
  if (reply.caught_up()) caught_up_at_[inventory.recorder().address()] = studio_.universe.now();
}

void Wiretap::on(const Call& call, const ListHolds& /*request*/, const ListHolds::Reply& reply) {
  if (reply.holds().empty()) return;
  if (reply.unsure()) return referee_.reach("a holder was unsure");
  for (const format::Hold& hold : reply.holds()) check_caught_up(call.to, HoldId(hold.id()));
}

void Wiretap::on(const Call& call, const ConfirmHolds& question, const ConfirmHolds::Reply& reply) {
  if (!reply.confirmed()) return;
  for (const Bytes& hold : question.holds()) check_caught_up(call.to, HoldId(hold));
}

void Wiretap::on(const Call& call, const LocateMark& locate, const LocateMark::Reply& /*reply*/) {
  check_not_released(call.to, MarkId::parse(locate.mark()));
}

void Wiretap::on(const Call& call, const SearchMarks& /*search*/, const SearchMarks::Reply& reply) {
  for (const MarkSummary& summary : reply.marks())
    check_not_released(call.to, MarkId(summary.mark().id()));
}

// A gateway that was running at the time may have been cut off from the release. One that started
// later has no such excuse, unless a tombstone has since been destroyed.
void Wiretap::check_not_released(const os::Address& gateway, const MarkId& mark) {
  const auto released = released_at_.find(mark);
  if (released == released_at_.end()) return;
  const auto has_run_since = [&](const os::Address& other) {
    return studio_.node_at(other).process && studio_.booted.at(other) <= released->second;
  };
  const auto was_harmed = [&](const auto& stored) {
    return referee_.recently_harmed(stored.first);
  };
  referee_.require(std::ranges::any_of(studio_.gateway_addresses, has_run_since) ||
                       std::ranges::any_of(tombstones_[mark], was_harmed),
                   "rule 12: new gateway {} shows released mark {}", gateway, mark);
}

void Wiretap::check_caught_up(const os::Address& recorder, const HoldId& hold) {
  const os::Time heard = std::max(caught_up_at_[recorder], kept_at_[{recorder, hold}]);
  referee_.require(heard >= studio_.booted.at(recorder),
                   "rule 15: {} vouched for hold {} before it had heard of missed releases",
                   recorder, hold);
}

}  // namespace tickrec::simulation
