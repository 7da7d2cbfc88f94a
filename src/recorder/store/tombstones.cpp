#include "recorder/store/tombstones.hpp"

#include <algorithm>

#include "base/log.hpp"

namespace tickrec::recorder {
namespace {

constexpr std::string_view kRevocationKey = "heard-revoked";
// To archive at one time, which bounds the memory and the turn of the loop that it takes.
constexpr size_t kMostArchived = 20'000;

Bytes tombstone_key(BytesView mark, BytesView hold) { return fmt::format("T{}{}", mark, hold); }

Bytes key_of(const format::Tombstone& tombstone) {
  return tombstone_key(tombstone.mark(), tombstone.hold());
}

Bytes fact_key(BytesView mark, BytesView id) { return fmt::format("F{}{}", mark, id); }

Bytes key_of(const format::Fact& fact) { return fact_key(fact.mark(), fact.id()); }

MarkId mark_in(BytesView key) { return MarkId(key.substr(1, MarkId::kSize)); }

format::Tombstone tombstone_in(const Record& record) {
  return format::parse<format::Tombstone>(record.payload, "a tombstone");
}

}  // namespace

Tombstones::Key Tombstones::add(const format::Tombstone& tombstone, bool old) {
  return write_once(key_of(tombstone), EntryKind::kTombstone, tombstone.SerializeAsString(), old);
}

Tombstones::Key Tombstones::add(const format::Fact& fact) {
  return write_once(key_of(fact), EntryKind::kFact, fact.SerializeAsString());
}

void Tombstones::note_revocation(const std::string& token_id) {
  if (!revoked_tokens_.insert(token_id).second) return;
  format::Fact fact;
  fact.set_mark(MarkId().bytes());
  fact.set_key(std::string(kRevocationKey));
  fact.set_id(token_id);
  try {
    const Noted& record = records_.at(add(fact));
    std::erase(unpublished_, &record);
    record.place().segment->start_sync();
  } catch (const Error& error) {
    log::warning("could not store a revocation", "why", error.what());
  }
}

// Compaction may move a record while its first place is being synced.
os::Task<> Tombstones::sync(std::vector<Key> keys) {
  for (;;) {
    std::vector<Place> places;
    for (const Key& key : keys) {
      const auto found = records_.find(key);
      if (found != records_.end() && !found->second.synced())
        places.push_back(found->second.place());
    }
    if (places.empty()) co_return;
    co_await volume_.sync(std::move(places));
  }
}

std::vector<Tombstones::Key> Tombstones::pending_tombstones() const {
  std::vector<Key> keys;
  for (const Noted* record : unpublished_) {
    if (record->kind == EntryKind::kTombstone) keys.push_back(key_of(tombstone_in(*record)));
  }
  return keys;
}

std::vector<MarkId> Tombstones::publish() {
  std::vector<MarkId> marks;
  const auto synced = std::ranges::stable_partition(unpublished_, std::not_fn(&Record::synced));
  if (!synced.empty()) changes_.tombstones_grew();
  for (Noted* record : synced) {
    add_to_published(*record);
    if (record->kind == EntryKind::kTombstone) marks.emplace_back(tombstone_in(*record).mark());
  }
  unpublished_.erase(synced.begin(), synced.end());
  return marks;
}

void Tombstones::add_to_published(Noted& record) {
  record.published_at = record.old ? os::Time::min() : loop_.now();
  if (record.old) {
    unarchived_bytes_ += record.payload.size();
    return;
  }
  record.position = ++last_position_;
  published_.emplace_hint(published_.end(), record.position, &record);
}

os::Task<> Tombstones::archive_before(os::Time time) {
  for (Key from = tombstone_key({}, {});;) {
    std::vector<Key> keys;
    std::vector<TombstoneRow> rows;
    for (auto entry = records_.lower_bound(from);
         entry != records_.end() && keys.size() < kMostArchived; ++entry) {
      if (entry->second.published_at >= time) continue;
      keys.push_back(entry->first);
      rows.push_back(TombstoneRow::of(tombstone_in(entry->second)));
    }
    if (keys.empty()) co_return;
    co_await archive.add(std::move(rows));
    for (const Key& key : keys) {
      const Noted& record = records_.at(key);
      if (record.old) unarchived_bytes_ -= record.payload.size();
      published_.erase(record.position);
      records_.erase(key);
      if (const MarkId mark = mark_in(key); key == tombstone_key(mark.view(), {}))
        forget_facts(mark);
    }
    from = keys.back();
    co_await archive.tidy();
  }
}

std::vector<MarkId> Tombstones::marks_with_facts() const {
  std::vector<MarkId> marks;
  for (const auto& [key, record] : records_) {
    if (record.kind == EntryKind::kFact) marks.push_back(mark_in(key));
  }
  return marks;
}

void Tombstones::forget_facts(const MarkId& released) {
  const Key prefix = fact_key(released.view(), {});
  for (auto entry = records_.lower_bound(prefix);
       entry != records_.end() && entry->first.starts_with(prefix);) {
    const bool was_published = published_.erase(entry->second.position) > 0;
    entry = was_published ? records_.erase(entry) : std::next(entry);
  }
}

void Tombstones::adopt(EntryKind kind, const Place& place, BytesView payload) {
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
    add_to_published(record->second);
  }
}

std::vector<format::Fact> Tombstones::facts_of(const MarkId& mark) const {
  std::vector<format::Fact> facts;
  const Key prefix = fact_key(mark.view(), {});
  for (auto entry = records_.lower_bound(prefix);
       entry != records_.end() && entry->first.starts_with(prefix); ++entry) {
    if (entry->second.synced())
      facts.push_back(format::parse<format::Fact>(entry->second.payload, "a fact"));
  }
  return facts;
}

bool Tombstones::ends(const MarkId& mark, const HoldId& hold) const {
  return records_.contains(tombstone_key(mark.view(), {})) ||
         records_.contains(tombstone_key(mark.view(), hold.view()));
}

bool Tombstones::ends_any_of(const MarkId& mark) const {
  const Key first = tombstone_key(mark.view(), {});
  const auto found = records_.lower_bound(first);
  return found != records_.end() && found->first.starts_with(first);
}

os::Task<TombstoneArchive::Found> Tombstones::find(std::vector<MarkId> marks) const {
  TombstoneArchive::Found recent;
  for (const MarkId& mark : marks) {
    for (const TombstoneRow& row : recent_rows(mark, mark, 1))
      *recent.add_tombstones() = row.tombstone();
  }
  TombstoneArchive::Found found = co_await archive.find(std::move(marks));
  found.MergeFrom(recent);
  co_return found;
}

// One mark more than the limit tells the archive where the next page starts.
os::Task<TombstoneArchive::Found> Tombstones::list(MarkId first, MarkId last, size_t limit) const {
  co_return co_await archive.list(first, last, limit, recent_rows(first, last, limit + 1));
}

// Of up to `limit` marks. The keys of tombstones sort after all others.
std::vector<TombstoneRow> Tombstones::recent_rows(const MarkId& first, const MarkId& last,
                                                  size_t limit) const {
  std::vector<TombstoneRow> rows;
  for (auto entry = records_.lower_bound(tombstone_key(first.view(), {}));
       entry != records_.end() && mark_in(entry->first) <= last; ++entry) {
    if (entry->second.published_at == os::kNever) continue;
    if ((rows.empty() || rows.back().mark != mark_in(entry->first)) && limit-- == 0) break;
    rows.push_back(TombstoneRow::of(tombstone_in(entry->second)));
  }
  return rows;
}

Tombstones::Key Tombstones::write_once(Key key, EntryKind kind, Bytes payload, bool old) {
  if (records_.contains(key)) return key;
  const Place place = volume_.append(Lane::kLedger, kind, {payload}, "other");
  Noted& record = records_.try_emplace(key, kind, std::move(payload)).first->second;
  record.old = old;
  record.settle(place);
  unpublished_.push_back(&record);
  return key;
}

}  // namespace tickrec::recorder
