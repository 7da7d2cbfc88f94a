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

void adopt_history(History& history, Records& records) {
  take_each(records, EntryKind::kSession,
            [&](FoundRecord& record) { history.adopt_session(record.place, record.payload); });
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
  take_each(records, EntryKind::kErasure,
            [&](FoundRecord& record) { holds.adopt_erasure(record.place, record.payload); });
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
  for (const HoldId& id : holds.ids()) marks.push_back(holds.find(id)->mark);
  const TombstoneArchive::Found found = co_await tombstones.archive.find(std::move(marks));
  for (const format::Tombstone& tombstone : found.tombstones()) {
    const MarkId mark(tombstone.mark());
    if (tombstone.hold().empty()) tombstones.forget_facts(mark);
    for (const HoldId& id : holds.of_mark(mark)) {
      if (tombstone.hold().empty() || tombstone.hold() == id.view()) holds.end(*holds.find(id));
    }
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
  std::vector<Duplicate> duplicates;
  const Segment::Visitor visit = [&](const Segment::Found& found) {
    if (found.kind != EntryKind::kObject) {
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
  adopt_history(store.history, records);
  adopt_tombstones(store.tombstones, records);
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
