#include "recorder/store/recovery.hpp"

#include <deque>
#include <set>
#include <span>
#include <unordered_set>

#include "base/log.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {
namespace {

// Each may be 8 MiB, and one read takes no more than a message does.
constexpr size_t kListsInRead = 7;

struct FoundRecord {
  Place place;
  Bytes payload;
};

struct FoundRow {
  std::unique_ptr<Row> row;
  std::string team;
};

struct Duplicate {
  ObjectId id;
  Place place;
};

using Records = std::map<EntryKind, std::deque<FoundRecord>>;

// Frees each record as it goes, since together they are much of the recorder's memory.
void take_each(Records& records, EntryKind kind, const std::function<void(FoundRecord&)>& take) {
  for (std::deque<FoundRecord>& found = records[kind]; !found.empty(); found.pop_front()) {
    take(found.front());
  }
}

// A row that has no holds is not erased when its session goes. It is known by what it names.
bool is_of_evicted_history(const Volume& volume, const Row& row) {
  const auto is_gone = [&](const Row::Claim& claim) { return !volume.find(claim.segment); };
  return row.holds.empty() && (volume.find(row.head.table.segment) == nullptr ||
                               (!row.claims.empty() && std::ranges::all_of(row.claims, is_gone)));
}

// Gives the sessions that may not stay paged out.
std::set<SessionId> adopt_catalogue(Store& store, Records& records, std::vector<FoundRow> rows) {
  Catalogue& catalogue = store.catalogue;
  take_each(records, EntryKind::kPool,
            [&](FoundRecord& record) { store.pools.adopt(record.place, record.payload); });
  // Newest first. Rows of one time claim the same segments, so this order is also the quickest.
  std::ranges::sort(rows, std::greater<>(),
                    [](const FoundRow& found) { return found.row->head.generation; });
  size_t holds = 0;
  for (const FoundRow& found : rows) holds += found.row->holds.size();
  catalogue.expect_holds(holds);
  std::set<SessionId> wanted;
  boost::unordered_flat_set<SessionId, std::hash<SessionId>> seen;
  for (auto& [found, team] : rows) {
    Row& row = *found;
    catalogue.note_generation(row.head.generation);
    if (store.holds.is_erased(row.place())) continue;
    if (!seen.insert(row.session()).second) {
      if (!row.holds.empty()) store.holds.erase_record(row.place());
      continue;
    }
    if (is_of_evicted_history(store.volume, row)) continue;
    if (!row.holds.empty()) catalogue.set_team(row, store.teams.named(team, row.session()));
    const bool has_all = catalogue.claim(row);
    catalogue.put(std::move(found));
    catalogue.set_out(row, true);
    store.holds.adopt_bin(row);
    // Compaction has moved what was cut off, and only this session's pins keep that.
    if (row.head.needs_memory || catalogue.is_cut_short(row)) wanted.insert(row.session());
    if (!has_all || std::ranges::any_of(row.holds, &Row::Hold::has_ended))
      catalogue.note_due(row.session());
  }
  store.pools.forget_unnamed();
  return wanted;
}

// Drops the records that a row has replaced, and adds the paged sessions that have later ones.
void sift(Store& store, Records& records, std::set<SessionId>& wanted) {
  std::erase_if(records[EntryKind::kSession], [&](const FoundRecord& record) {
    if (store.catalogue.rows().empty()) return false;
    const SessionEntry entry = SessionEntry::decode(record.payload);
    const Row* row = store.catalogue.row_of(SessionId(entry.info.id()));
    if (row == nullptr) return false;
    if (entry.generation >= row->head.generation) wanted.insert(row->session());
    return entry.generation < row->head.generation;
  });
  std::erase_if(records[EntryKind::kHold], [&](const FoundRecord& record) {
    if (store.holds.is_erased(record.place)) return true;
    if (store.catalogue.rows().empty()) return false;
    const auto hold = format::parse<format::Hold>(record.payload, "a hold");
    if (store.tombstones.ends(MarkId(hold.mark().id()), HoldId(hold.id()))) return true;
    if (const Row* row = store.catalogue.row_of(SessionId(hold.session().id())))
      wanted.insert(row->session());
    return false;
  });
}

void adopt_history(History& history, Records& records) {
  take_each(records, EntryKind::kSession, [&](FoundRecord& record) {
    history.adopt_session(record.place, SessionEntry::decode(record.payload));
  });
  take_each(records, EntryKind::kPiece,
            [&](FoundRecord& record) { history.adopt_piece(record.place, record.payload); });
}

void adopt_tombstones(Tombstones& tombstones, Records& records) {
  for (const EntryKind kind : {EntryKind::kTombstone, EntryKind::kFact}) {
    take_each(records, kind,
              [&](FoundRecord& record) { tombstones.adopt(kind, record.place, record.payload); });
  }
}

bool is_ended(const Tombstones& tombstones, const format::Hold& hold) {
  return tombstones.ends(MarkId(hold.mark().id()), HoldId(hold.id()));
}

// In the order of their holds, which is about that of the disk.
std::vector<ObjectId> lists_named_in(const std::deque<FoundRecord>& holds,
                                     const Tombstones& tombstones) {
  std::vector<ObjectId> ids;
  std::unordered_set<ObjectId> named;
  for (const FoundRecord& record : holds) {
    const auto hold = format::parse<format::Hold>(record.payload, "a hold");
    if (is_ended(tombstones, hold)) continue;
    for (const format::Piece& piece : hold.pieces()) {
      if (piece.kind() == format::Piece::RANGE && named.emplace(piece.objects(0)).second)
        ids.emplace_back(piece.objects(0));
    }
  }
  return ids;
}

os::Task<> read_lists(Store& store, std::span<const ObjectId> ids, SharedLists& lists) {
  for (size_t next = 0; next < ids.size(); next += kListsInRead) {
    const auto some = ids.subspan(next, std::min(kListsInRead, ids.size() - next));
    std::vector<ObjectId> wanted(some.begin(), some.end());
    std::vector<Bytes> contents = co_await store.objects.read(std::move(wanted));
    for (Bytes& content : contents) {
      if (!content.empty()) lists.push_back(store.lists.add(format::Object(std::move(content))));
    }
  }
}

// Those that can be read, from either of two places if they have two.
os::Task<SharedLists> load_lists(Store& store, std::vector<ObjectId> ids,
                                 const std::vector<Duplicate>& duplicates) {
  SharedLists lists;
  co_await read_lists(store, ids, lists);
  std::set<ObjectId> unread;
  for (const ObjectId& id : ids) {
    if (!store.lists.find(id)) unread.insert(id);
  }
  for (const Duplicate& duplicate : duplicates) {
    if (unread.contains(duplicate.id) && store.objects.adopt(duplicate.id, duplicate.place, false))
      co_await read_lists(store, std::span(&duplicate.id, 1), lists);
  }
  co_return lists;
}

// One that has lost a list cannot tell what it lacks, and so is gone like one whose record is.
void adopt_holds(Store& store, Records& records) {
  Holds& holds = store.holds;
  std::map<HoldId, Holds::FoundReceipt> receipts;
  take_each(records, EntryKind::kReceipt, [&](FoundRecord& record) {
    const Holds::FoundReceipt found{record.place, Receipt::decode(record.payload)};
    Holds::FoundReceipt& newest = receipts.emplace(found.second.hold, found).first->second;
    if (found.second.turn > newest.second.turn) newest = found;
  });
  size_t lost = 0;
  take_each(records, EntryKind::kHold, [&](FoundRecord& record) {
    const auto hold = format::parse<format::Hold>(record.payload, "a hold");
    if (is_ended(store.tombstones, hold)) return;
    const auto receipt = receipts.find(HoldId(hold.id()));
    if (const std::optional<SharedLists> lists = store.lists.of(hold)) {
      holds.adopt(hold, *lists, record.place,
                  receipt == receipts.end() ? nullptr : &receipt->second);
    } else if (receipt != receipts.end()) {
      ++lost;
    }
  });
  if (lost > 0) log::warning("copies have lost a list of their pieces", "count", lost);
}

// The records of an ended hold, and a released mark's facts, lie on disk until they are compacted.
os::Task<> apply_archive(Tombstones& tombstones, Holds& holds) {
  std::vector<MarkId> marks = tombstones.marks_with_facts();
  for (const MarkId& mark : holds.marks()) {
    marks.push_back(mark);
    if (tombstones.ends_any_of(mark))
      holds.end_of_mark(mark, [&](const HoldId& id) { return tombstones.ends(mark, id); });
  }
  const TombstoneArchive::Found found = co_await tombstones.archive.find(std::move(marks));
  for (const format::Tombstone& tombstone : found.tombstones()) {
    const MarkId mark(tombstone.mark());
    if (tombstone.hold().empty()) tombstones.forget_facts(mark);
    holds.end_of_mark(mark, [&](const HoldId& id) {
      return tombstone.hold().empty() || tombstone.hold() == id.view();
    });
  }
}

// An object may be here twice because one of the two rotted and was replaced.
os::Task<> prefer_sound_copies(Store& store, std::vector<Duplicate> duplicates) {
  for (const Duplicate& duplicate : duplicates) {
    const StoredObject* object = store.objects.find(duplicate.id);
    if (object == nullptr || object->held_pins == 0 || object->verified()) continue;
    std::vector<Place> first(1, object->place());
    co_await store.volume.verify(std::move(first));
    store.objects.adopt(duplicate.id, duplicate.place, false);
  }
}

}  // namespace

os::Task<> recover(Store& store) {
  Records records;
  std::vector<FoundRow> rows;
  std::vector<Duplicate> duplicates;
  const Segment::Visitor visit = [&](const Segment::Found& found) {
    if (found.kind == EntryKind::kRow) {
      FoundRow& added = rows.emplace_back(std::make_unique<Row>());
      added.team = added.row->decode(found.payload);
      added.row->settle(found.place);
    } else if (found.kind != EntryKind::kObject) {
      records[found.kind].push_back({found.place, Bytes(found.payload)});
    } else if (!store.objects.adopt(ObjectId(found.payload), found.place, found.verified)) {
      duplicates.push_back({ObjectId(found.payload), found.place});
    }
  };
  co_await store.volume.load(visit);
  store.tombstones.archive.open();

  take_each(records, EntryKind::kTeams,
            [&](FoundRecord& record) { store.teams.adopt(record.place, record.payload); });
  store.teams.finish_adopting();
  adopt_tombstones(store.tombstones, records);
  take_each(records, EntryKind::kErasure,
            [&](FoundRecord& record) { store.holds.adopt_erasure(record.place, record.payload); });
  // Until all records have their pins, no object may go for lack of one.
  store.objects.keep_unpinned();
  std::set<SessionId> wanted = adopt_catalogue(store, records, std::move(rows));
  sift(store, records, wanted);
  for (const SessionId& session : wanted) {
    store.catalogue.note_due(session);
    co_await store.pager.page_in(session);
  }
  adopt_history(store.history, records);
  std::vector<ObjectId> named = lists_named_in(records[EntryKind::kHold], store.tombstones);
  SharedLists lists = co_await load_lists(store, std::move(named), duplicates);
  adopt_holds(store, records);
  lists.clear();
  take_each(records, EntryKind::kNeighbours,
            [&](FoundRecord& record) { store.neighbours.adopt(record.place, record.payload); });
  co_await apply_archive(store.tombstones, store.holds);
  store.objects.forget_unpinned();
  co_await prefer_sound_copies(store, std::move(duplicates));
}

}  // namespace tickrec::recorder
