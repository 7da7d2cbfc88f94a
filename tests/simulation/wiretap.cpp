#include "simulation/wiretap.hpp"

#include <xxhash.h>

#include <algorithm>

#include "base/limits.hpp"
#include "format/compression.hpp"
#include "ledger/state.pb.h"
#include "protocol/rpc.hpp"

namespace tickrec::simulation {

using namespace protocol;

Wiretap::Wiretap(Studio& studio, Referee& referee) : studio_(studio), referee_(referee) {
  studio.universe.wires.on_reply = std::bind_front(&Wiretap::on_reply, this);
  studio.universe.wires.on_request = std::bind_front(&LedgerTap::on_request, &ledger_tap_);
}

Wiretap::~Wiretap() {
  studio_.universe.wires.on_reply = nullptr;
  studio_.universe.wires.on_request = nullptr;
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
  // These replies have maps, whose order in the bytes follows from addresses.
  const bool has_maps = request_in<GetStatus>(call.payload) ||
                        request_in<DescribeMark>(call.payload) ||
                        request_in<EditMark>(call.payload) || request_in<SearchMarks>(call.payload);
  fingerprint = XXH3_64bits_withSeed(frame.data(), has_maps ? 0 : frame.size(),
                                     (fingerprint ^ time) + frame.size());
  if (frame.front() != 0) return;
  if (request_in<LocateSteps>(call.payload)) referee_.reach("steps were located");
  dispatch<Store, Remake, MakeChunks, Keep, Append, ListHolds, ledger::Canvass, ledger::Submit,
           DropSpares, Inventory, Bundle, SearchMarks>(call, frame);
}

sim::Storage& Wiretap::disk_of(const os::Address& recorder) {
  return studio_.universe.storage(studio_.recorder_at(recorder).machine);
}

void Wiretap::on(const Call& /*call*/, const Store& store, const Store::Reply& /*reply*/) {
  if (store.repair() &&
      std::ranges::count(store.pieces(), format::Piece::RECIPE, &format::Piece::kind) > 0)
    referee_.reach("a recipe was repaired");
}

void Wiretap::on(const Call& /*call*/, const Remake& remake, const Remake::Reply& reply) {
  if (remake.gets_ready()) return;
  if (reply.differs()) return referee_.reach("a recipe made another world");
  if (remake.keys().empty()) return referee_.reach("a recipe worked");
  referee_.reach(remake.is_awaited() ? "keys were made for a press"
                                     : "keys were made in idle time");
}

void Wiretap::on(const Call& /*call*/, const MakeChunks& make, const MakeChunks::Reply& /*reply*/) {
  if (make.urgency() == MakeChunks::USUAL && !make.chunks().empty())
    referee_.reach("a base was made for a reader");
}

void Wiretap::on(const Call& call, const Keep& keep, const Keep::Reply& reply) {
  const HoldId id(keep.hold().id());
  const MarkId mark(keep.hold().mark().id());
  referee_.cold.overhear(keep);
  const format::Hold hold = lists_.hold_in(keep);
  if (hold.pieces_size() != keep.hold().pieces_size()) referee_.reach("a hold named ranges");
  SeenHold& seen = referee_.holds.try_emplace(id, hold, studio_.universe.now()).first->second;
  seen.asked.insert(call.to);
  referee_.require(seen.hold.SerializeAsString() == hold.SerializeAsString(),
                   "rule 11: two attempts for mark {} share a hold id", mark);
  if (reply.answer() == Keep::Reply::SHARE_FULL) {
    referee_.reach("a share was full");
    seen.full.insert(call.to);
    if (keep.repair() && !referee_.ballast.contains(mark))
      referee_.was_full[call.to] = studio_.universe.now();
    if (keep.repair() && !referee_.ballast.contains(mark) && may_be_full_without_ballast(call.to))
      referee_.repair_refused = studio_.universe.now();
  }
  if (keep.repair()) follow_repair(call.to, id, reply);
  if (reply.answer() != Keep::Reply::HELD) return;
  referee_.require(!studio_.is_clone(studio_.recorder_at(call.to).machine),
                   "rule 30: {}, a copy of another server, took mark {}", call.to, mark);
  referee_.ever_held[id].insert(call.to);
  seen.taken_by.emplace(reply.recorder().id());
  const auto purged = purged_[mark].find(call.to);
  referee_.require(purged == purged_[mark].end() || purged->second < studio_.booted.at(call.to),
                   "rule 12: {} held mark {} after it reported its purge", call.to, mark);
  if (keep.repair()) {
    referee_.reach("a hold was repaired");
  } else {
    seen.confirmed.insert(call.to);
    check_share(call.to, id, reply);
  }
  // Follow-ups take the same path and are many. The audit reads what is left of them.
  const auto purpose = keep.hold().purpose();
  if (format::is_window(purpose) && !referee_.ballast.contains(mark))
    check_durable(call.to, id, mark);
}

// By all that it has been offered, whatever it says itself. Ballast must give way to the rest, and
// its last copies take about a third of a budget.
bool Wiretap::may_be_full_without_ballast(const os::Address& recorder) const {
  if (referee_.ballast.empty()) return true;
  std::map<Bytes, uint64_t> pieces;
  for (const auto& [id, seen] : referee_.holds) {
    if (!seen.asked.contains(recorder) || referee_.ballast.contains(MarkId(seen.hold.mark().id())))
      continue;
    for (const format::Piece& piece : seen.hold.pieces()) pieces[piece.objects(0)] = piece.bytes();
  }
  uint64_t bytes = 0;
  for (const auto& [root, piece_bytes] : pieces) bytes += piece_bytes;
  return bytes > studio_.recorder_at(recorder).budget_bytes / 4;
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
  for (const format::Tombstone& tombstone : append.tombstones()) check_tombstone(call, tombstone);
}

void Wiretap::check_tombstone(const Call& call, const format::Tombstone& tombstone) {
  const MarkId mark(tombstone.mark());
  if (tombstone.hold().empty()) {
    return referee_.require(referee_.may_be_purged(mark),
                            "rule 28: {} ends mark {}, which the ledger has not purged", call.from,
                            mark);
  }
  const auto seen = referee_.holds.find(HoldId(tombstone.hold()));
  if (seen == referee_.holds.end()) return;
  referee_.reach("a hold was withdrawn");
  referee_.require(!seen->second.acknowledged,
                   "rule 11: {} withdrew an acknowledged hold of mark {}", call.from, mark);
  seen->second.withdrawn = true;
}

void Wiretap::on(const Call& call, const ledger::Submit& request,
                 const ledger::Submit::Reply& reply) {
  ledger_tap_.on_reply(call, request);
  if (format::parse<ledger::Answer>(reply.answer(), "it").refusal() == ledger::Answer::FULL)
    referee_.ledger_was_full = true;
}

void Wiretap::on(const Call& call, const DropSpares& drop, const DropSpares::Reply& /*reply*/) {
  referee_.reach("a spare copy was dropped");
  if (referee_.may_be_purged(MarkId(drop.mark()))) return;
  for (const Bytes& raw : drop.holds()) {
    const HoldId id(raw);
    const auto seen = referee_.holds.find(id);
    if (seen == referee_.holds.end() || !seen->second.acknowledged) continue;
    // A drop is not synced, so the disks are read as they are now.
    std::set<os::Address> left = seen->second.asked;
    left.insert(referee_.ever_held[id].begin(), referee_.ever_held[id].end());
    std::erase_if(left, [&](const os::Address& holder) {
      return !referee_.recently_harmed(holder) &&
             autopsy(disk_of(holder).copy(), studio_.recorder_at(holder), [&](const HoldId& hold) {
               return hold == id;
             }).holds.empty();
    });
    const unsigned in_stores =
        referee_.spread_enough(left) ? 0 : machines_in_stores(seen->second.hold);
    if (in_stores > 0) referee_.reach(left.empty() ? "a mark left every disk" : "a hot copy went");
    referee_.require(referee_.spread_enough(left, 2, in_stores),
                     "rule {}: a drop on {} left hold {} only on {}",
                     drop.packed().empty() ? 14 : 51, call.to, id, fmt::join(left, ", "));
  }
}

unsigned Wiretap::machines_in_stores(const format::Hold& hold) {
  if (studio_.buckets.empty()) return 0;
  ColdReferee::Disks disks;
  for (const auto& [address, options] : studio_.recorder_options) {
    disks[address] = autopsy(disk_of(address).copy(), options,
                             [&](const HoldId& id) { return id.view() == hold.id(); });
  }
  return referee_.cold.machines_for(hold, disks,
                                    std::bind_front(&Referee::recently_harmed, &referee_));
}

void Wiretap::on(const Call& call, const Inventory& inventory, const Inventory::Reply& /*reply*/) {
  const os::Address& recorder = inventory.recorder().address();
  // A recorder that crashed before it could answer may have the hold all the same.
  for (const HoldEntry& entry : inventory.holds())
    referee_.ever_held[HoldId(entry.hold().id())].insert(recorder);
  for (const format::Tombstone& tombstone : inventory.tombstones()) {
    if (!tombstone.hold().empty()) continue;
    check_tombstone(call, tombstone);
    purged_[MarkId(tombstone.mark())][recorder] = call.sent;
  }
  if (!inventory.usage().trouble().empty()) referee_.was_full[recorder] = studio_.universe.now();
  const auto mended = inventory.usage().counters().find("mended_packs");
  if (mended != inventory.usage().counters().end() && mended->second > 0)
    referee_.reach("a pack was mended");
  evicted_bytes_[recorder] = inventory.usage().counters().at("evicted_bytes");
}

void Wiretap::on(const Call& call, const Bundle& bundle, const Bundle::Reply& /*reply*/) {
  referee_.reach("reports were bundled");
  const auto bundled = format::parse<Bundle::Inventories>(
      format::decompress(bundle.inventories(), limits::kMessageBytes), "a bundle");
  for (const Bytes& inventory : bundled.inventories())
    on(call, format::parse<Inventory>(inventory, "a report"), Inventory::Reply());
}

// Rule 38, whether or not the asker goes by it. No steady clock stands still here.
void Wiretap::on(const Call& /*call*/, const ListHolds& question, const ListHolds::Reply& reply) {
  const MarkId mark(question.mark());
  if (!reply.has_vouch() || !referee_.promises.contains(mark)) return;
  referee_.reach("a holder vouched for a mark");
  const auto is_held = [](Registers& state) { return state["state"].empty(); };
  referee_.record(
      mark,
      {.text = "vouch", .began = studio_.universe.now(), .apply = is_held, .only_reads = true});
}

void Wiretap::on(const Call& call, const SearchMarks& /*search*/, const SearchMarks::Reply& reply) {
  const AsOf& as_of = reply.as_of();
  if (!as_of.confirmed() && !as_of.has_stale_ms()) return;
  for (const MarkSummary& summary : reply.marks()) {
    const auto promise = referee_.promises.find(MarkId(summary.mark().id()));
    if (promise == referee_.promises.end()) continue;
    referee_.require(
        promise->second.purged_by >= call.sent - std::chrono::milliseconds(as_of.stale_ms()),
        "rule 31: {} lists mark {}, and does not say that it may have missed its purge", call.to,
        promise->first);
  }
}

}  // namespace tickrec::simulation
