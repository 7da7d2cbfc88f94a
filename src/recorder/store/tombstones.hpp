#pragma once

#include <map>
#include <set>
#include <vector>

#include "format/records.hpp"
#include "recorder/store/changes.hpp"
#include "recorder/store/tombstone_archive.hpp"

namespace tickrec::recorder {

// A recorder's tombstones. One is permanent (rule 12): it is in memory while it is recent, and then
// only in the archive. Revoked tokens are kept with them, and so are the facts of a folder from
// before the ledger, each until its mark's tombstone is archived.
class Tombstones {
 public:
  using Key = Bytes;
  // By the order in which they were published, from 1.
  using Published = std::map<uint64_t, const Record*>;

  Tombstones(os::Host& host, const os::Path& folder, Volume& volume, Changes& changes)
      : archive(host, folder, volume), loop_(host.loop), volume_(volume), changes_(changes) {}

  // It must be valid. Adding one twice writes it once.
  // An `old` tombstone is never in published(), and is archived with the next batch.
  Key add(const format::Tombstone& tombstone, bool old = false);
  // Keeps it over a restart, as a fact that is never published, since every recorder has one. A
  // failure is only logged.
  void note_revocation(const std::string& token_id);
  os::Task<> sync(std::vector<Key> keys);
  // Those that have been taken, and are not in published() yet.
  std::vector<Key> pending_tombstones() const;
  // Lists in published() all that has been synced. Returns the marks that it has tombstones for.
  std::vector<MarkId> publish();
  // Moves the tombstones that were published before `time` to the archive. Throws as
  // TombstoneArchive::add().
  os::Task<> archive_before(os::Time time);

  // For recovery.
  void adopt(EntryKind kind, const Place& place, BytesView payload);
  std::vector<MarkId> marks_with_facts() const;
  void forget_facts(const MarkId& released);

  // The synced ones.
  std::vector<format::Fact> facts_of(const MarkId& mark) const;
  // Of recent tombstones only, and true as soon as one is added.
  bool ends(const MarkId& mark, const HoldId& hold) const;
  bool ends_any_of(const MarkId& mark) const;
  // These two give all that are synced, recent or not.
  os::Task<TombstoneArchive::Found> find(std::vector<MarkId> marks) const;
  os::Task<TombstoneArchive::Found> list(MarkId first, MarkId last, size_t limit) const;

  // The synced records that are in memory.
  const Published& published() const { return published_; }
  bool has_published_after(uint64_t position) const {
    return published_.upper_bound(position) != published_.end();
  }
  // Of the tombstones that are in no inventory, whether they have reached the archive or not.
  uint64_t old_bytes() const { return archive.bytes() + unarchived_bytes_; }
  const std::set<std::string>& revoked_tokens() const { return revoked_tokens_; }

  TombstoneArchive archive;

 private:
  struct Noted : Record {
    using Record::Record;

    bool old = false;
    uint64_t position = 0;  // In published(), if it is there.
    os::Time published_at = os::kNever;
  };

  Key add(const format::Fact& fact);
  Key write_once(Key key, EntryKind kind, Bytes payload, bool old = false);
  void add_to_published(Noted& record);
  std::vector<TombstoneRow> recent_rows(const MarkId& first, const MarkId& last,
                                        size_t limit) const;

  os::Loop& loop_;
  Volume& volume_;
  Changes& changes_;
  std::map<Key, Noted> records_;
  std::vector<Noted*> unpublished_;
  Published published_;
  uint64_t last_position_ = 0;
  uint64_t unarchived_bytes_ = 0;
  std::set<std::string> revoked_tokens_;
};

}  // namespace tickrec::recorder
