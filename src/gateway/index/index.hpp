#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "gateway/index/backlog.hpp"
#include "gateway/index/fleet.hpp"
#include "gateway/index/marks.hpp"
#include "gateway/index/saved_index.pb.h"
#include "gateway/index/sessions.hpp"
#include "ledger/state.pb.h"
#include "os/network.hpp"
#include "os/signal.hpp"
#include "protocol/recent_tombstones.hpp"

namespace tickrec::gateway {

// All that a gateway has heard from the recorders and the ledger. It is only a cache: inventories
// and rows rebuild it, and each costs time in proportion to what it names.
class Index {
 public:
  // Called after each change. They must not change the index.
  struct Watchers {
    std::function<void(const Mark&)> mark_changed = [](const Mark&) {};
    // Something has happened to the recorders of all marks with this likeness, or they have been
    // recalled. Those that are not in memory are given to no other watcher: see Backlog.
    std::function<void(const Mark& likeness)> group_changed = [](const Mark&) {};
    std::function<void(const RecorderId&, const SessionId&, const Loss&)> history_lost =
        [](const RecorderId&, const SessionId&, const Loss&) {};
    std::function<void(const std::string& token_id)> token_revoked = [](const std::string&) {};
    std::function<void(const Bytes& digest)> certificate_revoked = [](const Bytes&) {};
  };

  Index(os::Loop& loop, unsigned copies,
        os::Duration tombstone_recency = protocol::kTombstoneRecency, cache::Place place = {},
        const MemoryLimits& limits = {});
  Watchers watchers;

  // These six are for the Saver. The first takes up what was saved, but for the ledger's own rows.
  SavedLedger recall();
  // Does a little of the writing and reading that a search would wait for. False if none is left.
  bool work_ahead();
  // As MarkStore::write_some().
  bool write_some(size_t count) { return marks_.write_some(count) || sessions_.write_some(count); }
  void write_all(SavedLedger ledger);
  // Forgets all marks and sessions. Every recorder is silent until it has listed them again.
  void start_afresh();
  cache::Database& database() { return database_; }
  // False from when it meets damage until it starts afresh. It may then lack anything.
  bool is_sound() const { return !database_.has_failed(); }
  // How often it has started afresh.
  uint64_t fresh_starts() const { return fresh_starts_; }
  // Throws kUnavailable unless it has been sound since fresh_starts() gave that.
  void require_sound_since(uint64_t fresh_starts) const;
  // Why it is in memory and not on disk, or empty.
  const std::string& disk_trouble() const { return database_.trouble(); }

  enum class Way : uint8_t { kDirectly, kThroughDelegate };
  protocol::Inventory::Reply hear(const protocol::Inventory& inventory, bool caught_up,
                                  Way way = Way::kDirectly);
  // Those that are no longer heard through their delegates, and have yet to be called.
  const std::set<RecorderId>& unasked() const { return unasked_; }
  // Some of those count as silent by now.
  bool has_unasked_silence() const;
  void note_asked(const RecorderId& id, Echo echo);
  // A recorder that is known to exist, and counts as silent until it reports.
  void expect(const protocol::RecorderInfo& recorder);
  void revoke(const std::string& token_id);
  // Notices silence. Call it at least once a second. Time in which this gateway was `behind` counts
  // as nobody's silence.
  void check_presence(bool behind = false);
  // Whether some recorders have their longer grace: see kGraceInOutage.
  bool is_in_outage() const { return is_in_outage_; }
  // When a recorder last came up, or first told of some entry of the ledger.
  os::Time recorders_advanced_at() const { return advanced_at_; }
  os::Time presence_checked_at() const { return last_check_; }

  // A row of the ledger. No value erases it. The rest are as in Marks.
  void hear_row(BytesView key, std::optional<BytesView> value);
  void begin_snapshot() { marks_.begin_snapshot(); }
  void end_snapshot();
  // Admissions, members and revocations, as rows.
  std::vector<std::pair<Bytes, Bytes>> cluster_rows() const;
  void doubt(const MarkId& id) { marks_.doubt(id); }
  void end_doubt(const MarkId& id) { marks_.end_doubt(id); }
  bool set_saved(const HoldId& id);
  // On a recorder's word.
  void hear_of(const format::Tombstone& tombstone);
  // All the purges and withdrawals that the ledger has for `marks`.
  void hear_ends(const std::vector<MarkId>& marks, const std::vector<format::Tombstone>& ends);

  // An empty row, if the ledger has none.
  const ledger::MemberRow& member(const RecorderId& id) const;
  const std::map<RecorderId, ledger::MemberRow>& members() const { return members_; }
  // The addresses of the cluster's servers (rule 30), each with the last snapshot that named it.
  const std::map<os::Address, uint64_t>& admitted() const { return admitted_; }
  const ledger::TotalsRow& totals() const { return totals_; }
  bool is_ledger_full() const { return totals_.full(); }
  const auto& hooks() const { return totals_.hooks(); }
  bool has_purges() const { return totals_.purged_marks() > 0; }
  // How many marks the ledger has purged that are not among marks().
  uint64_t forgotten_purges() const;
  // One that may have edits or releases which the ledger lacks, or null.
  const protocol::RecorderInfo* yet_to_be_upgraded() const;
  // False if it is silent, and may hold an acknowledged mark that this gateway has never heard of,
  // or the last copy of one.
  bool knows_marks_of(const Recorder& recorder) const;

  // How many machines each recorder names as its neighbours. All but one of `copies` may come back
  // with empty disks, and name nobody.
  size_t machines_named() const { return 2 * copies_ - 1; }
  unsigned copies() const { return copies_; }
  Goal goal() const { return {copies_, std::min<size_t>(copies_, fleet_.zones())}; }
  const Fleet& fleet() const { return fleet_; }
  const Marks& marks() const { return marks_; }
  const Sessions& sessions() const { return sessions_; }
  const std::set<std::string>& revoked_tokens() const { return revoked_tokens_; }
  const std::set<Bytes>& revoked_certificates() const { return revoked_certificates_; }
  // Notified when a mark changes.
  os::Signal& changed() { return changed_; }

 private:
  // Whether a recalled recorder goes on from where the index had got to. If not, `reply` tells it.
  bool resumes(const Recorder& recorder, const protocol::Inventory& inventory,
               protocol::Inventory::Reply& reply) const;
  std::optional<os::Time> oldest_unvouched() const;
  void apply(Recorder& recorder, const protocol::Inventory& inventory);
  void look_for_outage();
  void set_presence(Recorder& recorder, Presence presence);
  void hear_session(Recorder& recorder, const protocol::SessionEntry& entry);
  void drop_unlisted(Recorder& recorder);
  void write_off(const Recorder& recorder, const SessionId& session, Loss::Worth worth) const;
  void write_off(const Recorder& recorder, Loss::Worth worth) const;
  void forget_departed();
  void hear_member(const RecorderId& id, ledger::MemberRow row);
  void apply_drain_state(Recorder& recorder);
  bool is_only_hearsay(const Recorder& recorder) const;
  bool is_last_hope(const Recorder& recorder) const;
  bool has_marks_out_of_reach(const Recorder& recorder) const;
  void review_groups();
  // Calls `revision` with each mark whose likeness passes `test`, in batches.
  void revise(const LikenessTest& test, void (Marks::*revision)(const MarkId&));
  void settle();
  void trim();

  os::Loop& loop_;
  unsigned copies_;
  cache::Database database_;
  Fleet fleet_;
  Marks marks_;
  Sessions sessions_;
  Backlog untidy_;  // Their rows name copies that are gone.
  uint32_t listings_ = 0;
  uint32_t recalled_listings_ = 0;
  os::Time filled_at_ = os::Time::min();   // By a full listing, or a snapshot.
  std::optional<os::Time> untimed_since_;  // As in SavedIndex.
  uint64_t fresh_starts_ = 0;
  std::set<RecorderId> unasked_;
  std::set<std::string> revoked_tokens_;
  std::set<Bytes> revoked_certificates_;
  std::map<RecorderId, ledger::MemberRow> members_;
  std::map<os::Address, uint64_t> admitted_;
  ledger::TotalsRow totals_;
  uint64_t losses_ = 0;  // Recorders that were forgotten without having been drained.
  bool is_in_outage_ = false;
  uint64_t newest_entry_told_ = 0;
  os::Time advanced_at_ = os::Time::min();
  os::Time last_check_;
  os::Signal changed_;
};

}  // namespace tickrec::gateway
