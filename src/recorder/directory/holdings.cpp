#include "recorder/directory/holdings.hpp"

#include <algorithm>

namespace tickrec::recorder {
namespace {

using protocol::Findings;
using protocol::kMostMatches;

template <typename IdType>
IdType lowest_in(const IdRange& range) {
  Bytes id = range.lowest;
  id.resize(IdType::kSize);
  return IdType(id);
}

template <typename IdType>
IdType highest_in(const IdRange& range) {
  return IdType(range.highest.substr(0, IdType::kSize));
}

template <typename IdType, typename Value>
void add_ids(std::vector<Bytes>& ids, const Store& store, const std::map<IdType, Value>& values,
             const IdRange& range, size_t limit) {
  const auto end = values.upper_bound(highest_in<IdType>(range));
  for (auto entry = values.lower_bound(lowest_in<IdType>(range)); entry != end && limit > 0;
       ++entry) {
    if (!has(store, entry->first.view())) continue;
    ids.push_back(entry->first.bytes());
    --limit;
  }
}

// A session may be there more than once.
std::vector<Bytes> ids_in(const Store& store, const IdRange& range, size_t limit) {
  std::vector<Bytes> ids;
  if (range.marks) {
    add_ids(ids, store, store.holds.by_mark(), range, limit);
    add_ids(ids, store, store.catalogue.by_mark(), range, limit);
  }
  if (range.sessions) {
    add_ids(ids, store, store.history.sessions(), range, limit);
    add_ids(ids, store, store.holds.by_session(), range, limit);
    add_ids(ids, store, store.catalogue.rows(), range, limit);
  }
  return ids;
}

}  // namespace

bool has(const Store& store, BytesView id) {
  const auto makes_a_holder = [](const Row::Hold& hold) {
    return !hold.has_ended && !hold.is_a_stripe();
  };
  if (id.size() == SessionId::kSize) {
    const SessionId session(id);
    if (const Row* row = store.catalogue.find(session))
      return row->head.has_history || std::ranges::any_of(row->holds, makes_a_holder);
    return store.history.find(session) != nullptr || !store.holds.of_session(session).empty();
  }
  if (const Row* row = store.catalogue.find(MarkId(id))) {
    return std::ranges::any_of(row->holds, [&](const Row::Hold& hold) {
      return hold.mark.view() == id && makes_a_holder(hold);
    });
  }
  return std::ranges::any_of(store.holds.of_mark(MarkId(id)), [&](const HoldId& hold) {
    const Copy& copy = *store.holds.find(hold);
    return !copy.reserved() && !copy.is_a_stripe();
  });
}

std::vector<Bytes> all_ids(const Store& store) {
  return ids_in(store, IdRange(protocol::subject_of("", protocol::Subject::EITHER)), SIZE_MAX);
}

os::Task<Findings> find_in(Store& store, IdRange range, os::Address self) {
  // Holds first: one that ends meanwhile has its tombstone by then.
  Findings found;
  for (const Bytes& id : ids_in(store, range, kMostMatches)) {
    protocol::Match& match = *found.add_matches();
    match.set_id(id);
    match.add_holders(self);
  }
  if (range.marks) {
    const MarkId lowest = lowest_in<MarkId>(range);
    const MarkId highest = highest_in<MarkId>(range);
    // Its new holders may have been asked before they had it, so this keeps it from seeming absent.
    const auto moved = store.holds.lately_moved().lower_bound(lowest);
    if (moved != store.holds.lately_moved().end() && moved->first <= highest) {
      protocol::Match& match = *found.add_matches();
      match.set_id(moved->first.bytes());
      match.add_holders(self);
    }
    const auto listed = co_await store.tombstones.list(lowest, highest, kMostMatches);
    if (listed.damaged()) found.set_silent(1);
    for (const format::Tombstone& tombstone : listed.tombstones()) {
      if (!tombstone.hold().empty() && lowest != highest) continue;
      protocol::Match& match = *found.add_matches();
      match.set_id(tombstone.mark());
      *match.add_tombstones() = tombstone;
    }
  }
  found.set_answered(1 - found.silent());
  Findings merged;
  protocol::merge(merged, found);
  co_return merged;
}

}  // namespace tickrec::recorder
