#pragma once

#include <deque>
#include <set>
#include <vector>

#include "gateway/index/mark_store.hpp"

namespace tickrec::gateway {

// Which recorders have which holds, and what the ledger says of their marks. A purged mark is
// forgotten some minutes after its last copy. Changes come in batches, each ended by settle().
class Marks : public MarkStore {
 public:
  Marks(const os::Loop& clock, cache::Database& database, Fleet& fleet, const MemoryLimits& limits,
        unsigned copies, os::Duration tombstone_recency);

  void put(Recorder& recorder, const protocol::HoldEntry& entry);
  void drop(Recorder& recorder, const HoldId& id);
  // A purge that is not known to be `in_ledger` is doubted, and is passed on to no recorder.
  void put(const format::Tombstone& tombstone, bool in_ledger);
  // An edit on a recorder that has yet to be upgraded. It is shown until the ledger has them all.
  void put(const format::Fact& fact);
  static bool has_unimported(const Mark& mark);
  void drop_unimported(const MarkId& id);
  // Drops the copies that the recorder no longer stands by. Marks on disk lose them as they are
  // read.
  void drop_unlisted(Recorder& recorder);
  // Files the mark as it now is.
  void touch(const MarkId& id);
  // On its maker's word. False if the hold is not known.
  bool set_saved(const HoldId& id);

  // A row of the ledger about a mark. No value erases it.
  void put_row(BytesView key, std::optional<BytesView> value);
  // Rows that are not put between these two no longer exist. Drop them before the second.
  void begin_snapshot();
  bool has_old_rows(const Mark& mark) const;
  void drop_old_rows(const MarkId& id);
  void end_snapshot();
  bool is_loading() const { return is_loading_; }
  uint32_t snapshot() const { return snapshot_; }  // How many have begun.

  // Takes up what an earlier process saved. Call revive() for each mark that was_restless().
  void recall(uint64_t run, uint32_t snapshot);
  // Whether that process may have been waiting to do something about it.
  static bool was_restless(const Mark& mark);
  void revive(const MarkId& id);

  // The ledger's purges and withdrawals are too many to follow. These marks may have some.
  const std::set<MarkId>& doubts() const { return doubts_; }
  void doubt(const MarkId& id);
  void end_doubt(const MarkId& id) { doubts_.erase(id); }
  // The ledger has a new one. Doubts every mark whose rows would not show that it is theirs.
  void doubt_unvouched();
  // The ledger has no such purge.
  void disown_purge(const MarkId& id);

  void forget_old();
  // Brings the changed marks' states up to date, and returns those marks. `zones` counts the silent
  // ones too, since a mark that is left in one is no safer for that.
  std::vector<Mark*> settle(bool all_heard, size_t zones);

  // The tombstones for holds that the recorder still has, up to `limit`.
  std::vector<format::Tombstone> missed_by(Recorder& recorder, size_t limit) const;

 private:
  KnownHold* change_hold(const HoldId& id);  // Or null.
  void put_standing(Mark& mark, const ledger::MarkRow& row);
  void put_edit(Mark& mark, BytesView key, std::optional<BytesView> value) const;
  bool may_get_copies(const KnownHold& hold) const;
  bool is_spent(const Mark& mark, const KnownTombstone& tombstone) const;
  void forget_spent(MarkId id);

  const os::Loop& clock_;
  unsigned copies_;
  os::Duration tombstone_recency_;
  std::set<MarkId> doubts_;
  uint32_t snapshot_ = 0;
  std::deque<std::pair<os::Time, MarkId>> to_forget_;   // When to look at each.
  std::deque<std::pair<os::Time, MarkId>> being_made_;  // When each new follow-up's time is up.
  std::deque<std::pair<os::Time, MarkId>>
      awaited_;  // The same for windows first heard of from the ledger.
  bool is_loading_ = false;
  bool is_loaded_ = false;
};

}  // namespace tickrec::gateway
