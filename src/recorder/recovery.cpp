#include "recorder/recovery.hpp"

#include <deque>

#include "recorder/store.hpp"

namespace tickrec::recorder {
namespace {

struct FoundRecord {
  EntryKind kind;
  Place place;
  Bytes payload;
};

struct Duplicate {
  ObjectId id;
  Place place;
};

// Records need the objects and, in this order, one another.
constexpr std::array kRecordOrder{EntryKind::kTombstone, EntryKind::kFact,  EntryKind::kErasure,
                                  EntryKind::kSession,   EntryKind::kPiece, EntryKind::kHold};

void adopt(Store& store, FoundRecord record) {
  switch (record.kind) {
    case EntryKind::kErasure:
      return store.holds.adopt_erasure(record.place, record.payload);
    case EntryKind::kSession:
      return store.history.adopt_session(record.place, record.payload);
    case EntryKind::kPiece:
      return store.history.adopt_piece(record.place, record.payload);
    case EntryKind::kHold: {
      const auto hold = format::parse<format::Hold>(record.payload, "a hold");
      if (store.ledger.ends(MarkId(hold.mark().id()), HoldId(hold.id()))) return;
      return store.holds.adopt(hold, record.place, std::move(record.payload));
    }
    default:
      return store.ledger.adopt(record.kind, record.place, record.payload);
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
  std::map<EntryKind, std::deque<FoundRecord>> records;
  std::vector<Duplicate> duplicates;
  const Segment::Visitor visit = [&](const Segment::Found& found) {
    if (found.kind != EntryKind::kObject) {
      records[found.kind].push_back({found.kind, found.place, Bytes(found.payload)});
    } else if (!store.objects.adopt(ObjectId(found.payload), found.place, found.verified)) {
      duplicates.push_back({ObjectId(found.payload), found.place});
    }
  };
  co_await store.volume.load(visit);

  for (const EntryKind kind : kRecordOrder) {
    for (std::deque<FoundRecord>& found = records[kind]; !found.empty(); found.pop_front()) {
      adopt(store, std::move(found.front()));
    }
  }
  store.objects.forget_unpinned();
  co_await prefer_sound_copies(store, std::move(duplicates));
}

}  // namespace tickrec::recorder
