#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "gateway/index/mark.hpp"

namespace tickrec::gateway {

// The same for texts that differ only in case, or in how their accents are encoded.
std::string fold_case(std::string text);

// Its row in the ledger would have been changed by a purge, or by the withdrawal of a window.
bool is_beyond_doubt(const Mark& mark);

// Which recorders have which holds, and what the ledger says of their marks. A purged mark is
// forgotten some minutes after its last copy. So a pointer to a mark is valid only until the next
// wait. Changes come in batches, each ended by settle().
class Marks {
 public:
  Marks(const os::Loop& clock, unsigned copies, os::Duration tombstone_recency)
      : clock_(clock), copies_(copies), tombstone_recency_(tombstone_recency) {}

  void put(Recorder& recorder, const protocol::HoldEntry& entry);
  void drop(Recorder& recorder, const HoldId& hold);
  // A purge that is not known to be `in_ledger` is doubted, and is passed on to no recorder.
  void put(const format::Tombstone& tombstone, bool in_ledger);
  // An edit on a recorder that has yet to be upgraded. It is shown until the ledger has them all.
  void put(const format::Fact& fact);
  void drop_unimported();
  // Drops what the recorder's newest listing has not named.
  void drop_unlisted(Recorder& recorder);
  // Its copies now count for more or less than they did.
  void reassess(const Recorder& recorder);
  void reassess(const MarkId& id) {
    if (find(id) != nullptr) change(id, nullptr);
  }
  // On its maker's word. False if the hold is not known.
  bool set_saved(const HoldId& id);

  // A row of the ledger about a mark. No value erases it.
  void put_row(BytesView key, std::optional<BytesView> value);
  // Rows that are not put between these two no longer exist.
  void begin_snapshot();
  void end_snapshot();
  uint64_t snapshot() const { return snapshot_; }  // How many have begun.

  // The ledger's purges and withdrawals are too many to follow. These marks may have some.
  const std::set<MarkId>& doubts() const { return doubts_; }
  void doubt(const MarkId& id) { doubts_.insert(id); }
  void end_doubt(const MarkId& id) { doubts_.erase(id); }
  // The ledger has a new one. Doubts every mark whose rows would not show that it is theirs.
  void doubt_unvouched() { doubts_.insert(unvouched_.begin(), unvouched_.end()); }
  // The ledger has no such purge.
  void disown_purge(const MarkId& id);

  void forget_old();
  // Brings the changed marks' states up to date, and returns those marks. `zones` counts the silent
  // ones too, since a mark that is left in one is no safer for that.
  std::vector<Mark*> settle(bool all_heard, size_t zones);

  // The tombstones for holds that the recorder still has, up to `limit`.
  std::vector<format::Tombstone> missed_by(Recorder& recorder, size_t limit) const;

  const Mark* find(const MarkId& id) const;
  const std::map<MarkId, Mark>& all() const { return marks_; }
  // The same. A walk through these need not wait for one mark's memory to find the next.
  const std::vector<Mark*>& unordered() const { return unordered_; }
  // Those that a list shows by default, which is all with a state but RELEASED. Oldest first.
  using ByAge = std::map<std::pair<int64_t, MarkId>, const Mark*>;
  const ByAge& by_age() const { return by_age_; }
  using BySession = std::map<SessionId, std::set<const Mark*>>;
  const BySession& by_session() const { return by_session_; }
  uint64_t purged() const { return purged_; }
  uint64_t out_of_reach() const { return out_of_reach_; }
  uint64_t count(MarkState state) const { return counts_.at(state); }

 private:
  Mark& change(const MarkId& id, Recorder* recorder);
  void describe(Mark& mark, const format::MarkInfo& info, const format::SessionInfo& session);
  void put_standing(Mark& mark, const ledger::MarkRow& row);
  void put_edit(Mark& mark, BytesView key, std::optional<BytesView> value) const;
  bool may_get_copies(const KnownHold& hold) const;
  bool is_spent(const Mark& mark, const KnownTombstone& tombstone) const;
  void forget_spent(Mark& mark);

  const os::Loop& clock_;
  unsigned copies_;
  os::Duration tombstone_recency_;
  std::map<MarkId, Mark> marks_;
  std::unordered_map<MarkId, Mark*> by_id_;  // Much faster, where order does not matter.
  std::vector<Mark*> unordered_;
  ByAge by_age_;
  BySession by_session_;
  std::unordered_map<HoldId, MarkId> mark_of_hold_;
  std::vector<Mark*> changed_;
  std::set<MarkId> doubts_;
  std::set<MarkId>
      unvouched_;  // Shown on recorders' word alone. Most are enrolled within a second.
  uint32_t snapshot_ = 0;
  std::deque<std::pair<os::Time, MarkId>> to_forget_;   // When to look at each.
  std::deque<std::pair<os::Time, MarkId>> being_made_;  // When each new follow-up's time is up.
  std::deque<std::pair<os::Time, MarkId>>
      awaited_;  // The same for windows first heard of from the ledger.
  bool is_loading_ = false;
  std::set<MarkId> without_copies_;
  bool all_heard_ = false;
  size_t zones_needed_ = 0;
  uint64_t purged_ = 0;
  uint64_t out_of_reach_ = 0;
  std::array<uint64_t, protocol::MarkSummary::State_ARRAYSIZE> counts_{};
};

}  // namespace tickrec::gateway
