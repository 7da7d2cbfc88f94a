#include "recorder/ledger.hpp"

#include <algorithm>

namespace tickrec::recorder {
namespace {

Bytes tombstone_key(BytesView mark, BytesView hold) { return fmt::format("T{}{}", mark, hold); }

Bytes key_of(const format::Tombstone& tombstone) {
  return tombstone_key(tombstone.mark(), tombstone.hold());
}

Bytes key_of(const format::Fact& fact) { return "F" + fact.mark() + fact.id(); }

}  // namespace

const Record& Ledger::add(const format::Tombstone& tombstone) {
  return write_once(key_of(tombstone), EntryKind::kTombstone, tombstone.SerializeAsString());
}

const Record& Ledger::add(const format::Fact& fact) {
  return write_once(key_of(fact), EntryKind::kFact, fact.SerializeAsString());
}

os::Task<> Ledger::sync(std::vector<const Record*> records) {
  // Compaction may move a record while its first place is being synced.
  while (!std::ranges::all_of(records, &Record::synced)) {
    std::vector<Place> places;
    for (const Record* record : records) places.push_back(record->place());
    co_await volume_.sync(std::move(places));
  }
}

std::vector<MarkId> Ledger::publish() {
  std::vector<MarkId> marks;
  const auto synced = std::ranges::stable_partition(unpublished_, std::not_fn(&Record::synced));
  if (!synced.empty()) changes_.ledger_grew();
  for (const Record* record : synced) {
    published_.push_back(record);
    if (record->kind != EntryKind::kTombstone) continue;
    marks.emplace_back(format::parse<format::Tombstone>(record->payload, "a tombstone").mark());
  }
  unpublished_.erase(synced.begin(), synced.end());
  return marks;
}

void Ledger::adopt(EntryKind kind, const Place& place, BytesView payload) {
  const Bytes key = kind == EntryKind::kFact
                        ? key_of(format::parse<format::Fact>(payload, "a fact"))
                        : key_of(format::parse<format::Tombstone>(payload, "a tombstone"));
  const auto [record, is_new] = records_.try_emplace(key, kind, Bytes(payload));
  if (!is_new) return;
  record->second.settle(place);
  published_.push_back(&record->second);
}

bool Ledger::ends(const MarkId& mark, const HoldId& hold) const {
  return records_.contains(tombstone_key(mark.view(), {})) ||
         records_.contains(tombstone_key(mark.view(), hold.view()));
}

const Record& Ledger::write_once(const Bytes& key, EntryKind kind, Bytes payload) {
  if (const auto found = records_.find(key); found != records_.end()) return found->second;
  const Place place = volume_.append(Lane::kLedger, kind, {payload}, "other");
  Record& record = records_.try_emplace(key, kind, std::move(payload)).first->second;
  record.settle(place);
  unpublished_.push_back(&record);
  return record;
}

}  // namespace tickrec::recorder
