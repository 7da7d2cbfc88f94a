#include "recorder/ledger.hpp"

#include <algorithm>

#include "base/log.hpp"

namespace tickrec::recorder {
namespace {

constexpr std::string_view kRevocationKey = "heard-revoked";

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

void Ledger::note_revocation(const std::string& token_id) {
  if (!revoked_tokens_.insert(token_id).second) return;
  format::Fact fact;
  fact.set_mark(MarkId().bytes());
  fact.set_key(std::string(kRevocationKey));
  fact.set_id(token_id);
  try {
    const Record& record = add(fact);
    std::erase(unpublished_, &record);
    record.place().segment->start_sync();
  } catch (const Error& error) {
    log::warning("could not store a revocation", "why", error.what());
  }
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
  const bool is_fact = kind == EntryKind::kFact;
  const auto fact = is_fact ? format::parse<format::Fact>(payload, "a fact") : format::Fact();
  const Bytes key =
      is_fact ? key_of(fact) : key_of(format::parse<format::Tombstone>(payload, "a tombstone"));
  const auto [record, is_new] = records_.try_emplace(key, kind, Bytes(payload));
  if (!is_new) return;
  record->second.settle(place);
  if (fact.key() == kRevocationKey) {
    revoked_tokens_.insert(fact.id());
  } else {
    published_.push_back(&record->second);
  }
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
