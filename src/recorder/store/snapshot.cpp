#include "recorder/store/snapshot.hpp"

#include <xxhash.h>

#include <algorithm>
#include <set>

#include "recorder/store/listing.hpp"
#include "recorder/store/session_table.pb.h"

namespace tickrec::recorder {
namespace {

using format::Piece;

struct ObjectLine {
  ObjectId id;
  Row::Entry entry;
};
static_assert(sizeof(ObjectLine) == 48);

// How one session pins an object.
struct Use {
  uint32_t pins = 0;
  std::optional<Need> need;  // Nothing, if only a reservation has it.
  bool is_in_start = false;
};

class Photographer {
 public:
  Photographer(const Store& store, const SessionId& session) : store_(store), id_(session) {
    shot_.row = std::make_unique<Row>();
    head().session = session;
    head().keys.fill(kInNoOrder);
    head().needs_memory = !may_leave_memory(store, session);
  }

  Snapshot take() && {
    if (const StoredSession* session = store_.history.find(id_)) add_history(*session);
    for (const Copy* copy : store_.holds.all_of_session(id_)) add_copy(*copy);
    add_objects();
    if (std::optional<protocol::SessionEntry> entry = describe(store_, id_))
      *shot_.listing.add_sessions() = std::move(*entry);
    shot_.reports = newest_reports(store_, id_);
    shot_.table = table_.SerializeAsString();
    const Bytes rest = shot_.row->encode() + shot_.listing.SerializeAsString();
    head().digest = XXH3_64bits_withSeed(shot_.table.data(), shot_.table.size(),
                                         XXH3_64bits(rest.data(), rest.size()));
    return std::move(shot_);
  }

 private:
  Row::Head& head() { return shot_.row->head; }
  void set_key(Order order, std::optional<int64_t> key) {
    head().keys[static_cast<size_t>(order)] = key.value_or(kInNoOrder);
  }

  void count(const Pins& pins, std::optional<Need> need, bool is_in_start = false) {
    for (const ObjectNumber number : pins.numbers()) {
      const auto [use, is_new] = uses_.try_emplace(number);
      if (is_new) order_.push_back(number);
      ++use->second.pins;
      use->second.need = std::max(use->second.need, need);
      use->second.is_in_start |= is_in_start;
    }
  }

  void add_history(const StoredSession& session) {
    head().has_history = true;
    table_.set_session(
        SessionEntry{session.ended(), session.info(), session.recipe_has_worked()}.encode());
    table_.set_start_base(session.start_base().number());
    table_.set_start_end(session.start_end().number());
    table_.set_start_bytes(session.start_bytes());
    for (int number = 0; number < Piece::Kind_ARRAYSIZE; ++number) {
      const auto kind = static_cast<Piece::Kind>(number);
      const StoredSession::Shelf& shelf = session.shelf(kind);
      bool is_in_start = true;
      const auto after_start = session.after_start(kind).begin();
      for (auto piece = shelf.begin(); piece != shelf.end(); ++piece) {
        is_in_start = is_in_start && piece != after_start;
        table_.add_pieces(piece->second.encode());
        count(piece->second.pins, Need::kHistory, is_in_start);
      }
    }
    set_key(Order::kExtras, next_victim_time(session, store_.holds, Tier::kOldExtras));
    set_key(Order::kLog, next_victim_time(session, store_.holds, Tier::kOldLog));
    set_key(Order::kStart, next_victim_time(session, store_.holds, Tier::kStarts));
    if (const auto log = session.after_start(Piece::LOG); !log.empty())
      set_key(Order::kOldestLog, log.begin()->second.arrived_unix_ms);
  }

  void add_copy(const Copy& copy) {
    for (const auto& list : copy.record.lists()) {
      if (counted_lists_.insert(list->id).second) count(list->pins, std::nullopt);
    }
    if (copy.reserved()) return count(copy.pins, std::nullopt);
    const auto binned = store_.holds.bin().find(copy.mark);
    const bool is_binned = binned != store_.holds.bin().end();
    count(copy.pins, is_binned ? Need::kBin : Need::kShare);
    (is_binned ? head().bin_bytes : head().share_bytes) += copy.record_footprint();
    *table_.add_holds() = copy.record.as_stored();
    for (const auto& list : copy.record.lists()) {
      if (!stored_lists_.insert(list->id).second) continue;
      SessionTable::List& stored = *table_.add_lists();
      stored.set_id(list->id.bytes());
      stored.set_content(list->object().content());
    }
    shot_.row->holds.push_back({.bytes = copy.sums.bytes,
                                .release_version = is_binned ? binned->second : 0,
                                .id = copy.id,
                                .mark = copy.mark,
                                .purpose = static_cast<uint8_t>(copy.purpose)});
    if (copy.is_unshared()) {
      const auto hold = format::parse<format::Hold>(copy.summary, "a hold");
      return set_key(Order::kUnshared,
                     std::min(shot_.row->key(Order::kUnshared), hold.mark().made_unix_ms()));
    }
    // As after a restart.
    protocol::HoldEntry& entry = *shot_.listing.add_holds() = describe(copy, os::Time());
    entry.clear_age_ms();
    entry.clear_leaving();
    entry.set_second_hand(true);
  }

  void add_objects() {
    std::map<SegmentId, Row::Claim> claims;
    std::map<PoolId, Need> pools;
    std::map<std::pair<Need, bool>, std::vector<ObjectNumber>> unpooled;
    ByteWriter lines(*table_.mutable_objects());
    for (const ObjectNumber number : order_) {
      const Use& use = uses_.at(number);
      const StoredObject& object = store_.objects.at(number);
      if (!use.need || !object.placed()) continue;
      if (!object.synced()) shot_.unsynced.push_back(object.place());
      if (object.pins > use.pins) {
        if (const Pool* pool = whole_pool_of(number)) {
          pools[pool->id] = std::max(pools[pool->id], *use.need);
        } else {
          unpooled[{*use.need, object.kind == Piece::BUILD}].push_back(number);
        }
        continue;
      }
      const Place& place = shot_.own.emplace_back(object.place());
      lines.fixed(ObjectLine{object.id, {place.segment->id(), place.offset, place.bytes}});
      Row::Claim& claim = claims[place.segment->id()];
      claim.segment = place.segment->id();
      claim.end = std::max(claim.end, place.end());
      claim.bytes += object.footprint();
      claim.is_held |= *use.need != Need::kHistory ? 1 : 0;
      add_bytes(object, use);
    }
    for (const auto& [segment, claim] : claims) shot_.row->claims.push_back(claim);
    for (const auto& [id, need] : pools) {
      shot_.row->pools.push_back({id, need});
      if (const Pool& pool = *store_.pools.find(id); !pool.synced())
        shot_.unsynced.push_back(pool.place());
    }
    for (auto& [group, numbers] : unpooled) shot_.unpooled.push_back(std::move(numbers));
  }

  void add_bytes(const StoredObject& object, const Use& use) {
    if (use.need == Need::kHistory) {
      head().history_bytes += object.footprint();
      if (use.is_in_start) head().start_bytes += object.content_bytes;
      return;
    }
    (use.need == Need::kBin ? head().bin_bytes : head().share_bytes) += object.footprint();
    shot_.is_verified = shot_.is_verified && object.verified();
  }

  // A pool that has lost an object is left to die, or every loss would page in all its users.
  const Pool* whole_pool_of(ObjectNumber number) {
    const Pool* pool = store_.pools.of(number);
    if (pool == nullptr) return nullptr;
    const auto [is_whole, is_new] = whole_pools_.try_emplace(pool->id);
    if (is_new) is_whole->second = pool->pins.present();
    return is_whole->second ? pool : nullptr;
  }

  const Store& store_;
  const SessionId id_;
  Snapshot shot_;
  SessionTable table_;
  boost::unordered_flat_map<ObjectNumber, Use> uses_;
  std::vector<ObjectNumber> order_;  // Of those, as they were met.
  std::set<ObjectId> counted_lists_;
  std::set<ObjectId> stored_lists_;
  std::map<PoolId, bool> whole_pools_;
};

std::vector<ObjectId> load_objects(Store& store, const SessionTable& table) {
  std::vector<ObjectId> adopted;
  for (ByteReader in(table.objects()); !in.done();) {
    const auto line = in.fixed<ObjectLine>();
    Segment* segment = store.volume.find(line.entry.segment);
    if (segment == nullptr || line.entry.offset + line.entry.bytes > segment->size() ||
        store.objects.has(line.id))
      continue;
    // Whatever awaits it has a record of its own, and a restart must find the object for that.
    if (store.objects.find(line.id) != nullptr) segment->wake();
    store.objects.adopt(line.id, segment->slot_for(line.entry.offset, line.entry.bytes), false);
    adopted.push_back(line.id);
  }
  return adopted;
}

void load_holds(Store& store, const Row& row, const SessionTable& table) {
  std::set<HoldId> ended;
  for (const Row::Hold& hold : row.holds) {
    if (hold.has_ended) ended.insert(hold.id);
  }
  std::map<BytesView, const Bytes*> contents;
  for (const SessionTable::List& list : table.lists()) contents.emplace(list.id(), &list.content());
  for (const format::Hold& hold : table.holds()) {
    if (ended.contains(HoldId(hold.id()))) continue;
    SharedLists lists;
    for (const Piece& piece : hold.pieces()) {
      if (piece.kind() != Piece::RANGE) continue;
      auto list = store.lists.find(ObjectId(piece.objects(0)));
      lists.push_back(list ? list
                           : store.lists.add(format::Object(*contents.at(piece.objects(0)))));
    }
    store.holds.page_in(hold, lists);
  }
}

}  // namespace

Snapshot take_snapshot(const Store& store, const SessionId& session) {
  return Photographer(store, session).take();
}

bool may_leave_memory(const Store& store, const SessionId& session) {
  const StoredSession* history = store.history.find(session);
  if (history != nullptr && (history->live || rests_on_untried_recipe(store, session)))
    return false;
  return std::ranges::all_of(store.holds.all_of_session(session), [](const Copy* copy) {
    return copy->state == Copy::State::kComplete && !copy->leaving_nonce &&
           !copy->is_set_outside_share && copy->pins.present();
  });
}

void load_table(Store& store, const Row& row, BytesView bytes) {
  const auto table = format::parse<SessionTable>(bytes, "a session's table");
  const std::vector<ObjectId> adopted = load_objects(store, table);
  const ObjectTable::FromTable from_table(store.objects);
  if (!table.session().empty()) {
    StoredSession& session =
        store.history.page_in(table.session(), table.pieces(), row.head.needs_memory);
    session.set_start(Step(table.start_base()), Step(table.start_end()), table.start_bytes());
  }
  load_holds(store, row, table);
  if (row.was_verified) store.objects.trust_held(adopted);
  store.objects.forget_unpinned(adopted);
}

}  // namespace tickrec::recorder
